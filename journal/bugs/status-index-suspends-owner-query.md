# An index on (status, owner_id) refused an owner's query

**Found by** an independent test of the fixes, by a model.

**How it showed.** `muster deploy` refused an unchanged application with `WHERE owner_id = :auth_owner_id`.

**Cause.** The check took a column that the indexes find only after a text or an enum for a polymorphic reference.

**Fix.** In the catalogs, `(status, owner_id)` equals `(subject_type, subject_id)`. The rule first became a warning, which left [that leak](undeclared-polymorphic-column-was-accepted.md) open.
The refusal now names the line `polymorphic: tasks.owner_id by nothing`, with which the SQL and the installed applications stay as they are.

**Cost.** That line is a step of the upgrade.

**Test.** `status_index_suspends_owner_query.py`.
