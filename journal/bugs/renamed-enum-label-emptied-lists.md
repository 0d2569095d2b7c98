# A renamed enum label emptied derived and composed lists

Found by the independent check of records against the promises, by a model.

**How it showed.** After `RENAME VALUE 'high'`, a derived list with `severity = 'high'` was `current` and empty, and a
selected comparison was false in every row.

**Cause.** Plans compare labels as texts. An ordinary list failed only because its fetch sent the literal to PostgreSQL.

**Fix.** Each fetch checks the labels that its plan, its composed query and its derived queries name against the table's
facts in its own snapshot.

**Rejected.** Failing only the derived query, through the adapted catalog. That arrives up to two seconds after the
parent's new rows, during which the list is empty.

**Cost.** The parent of such a derived query fails with it, as it does for a changed collation, until the catalog with
that label is retired.

**Tests.** `renamed_enum_label_empties_derived_list.py`.
