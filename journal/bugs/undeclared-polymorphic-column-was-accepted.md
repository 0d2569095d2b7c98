# An undeclared polymorphic column is accepted

**Found by** a review of the journal, by a model.

**Symptom.** `subject_id = :auth_user_id` beside a free `subject_type` returned other owners' rows. Release 0.3.0 had refused it by its name.

**Cause.** Only a declaration made a column polymorphic.

**Open.** We doubted a column without a foreign key that the indexes find only after a text or an enum, as in the index that Rails and Laravel create.
That [refused ordinary applications](status-index-suspends-owner-query.md) with an index on `(status, owner_id)`, which the catalogs cannot tell apart, so it was undone.
The same rule gives a warning from `muster check` and `muster deploy`, with the line to add. That ends the silence where the catalogs show the doubt, and not the leak.

**Test.** `undeclared_polymorphic_column_is_accepted.py` is expected to fail. `column_that_is_indexed_like_a_polymorphic_reference_gets_a_warning` tests the warning.
