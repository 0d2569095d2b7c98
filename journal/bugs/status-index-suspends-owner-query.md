# An index on (status, owner_id) refused an owner's query

**Found by** an independent test of the fixes, by a model.

**How it showed.** `muster deploy` refused an unchanged application with `WHERE owner_id = :auth_owner_id`.

**Cause.** The check took a column that the indexes find only after a text or an enum for a polymorphic reference.

**Fix.** That rule only warns. In the catalogs, `(status, owner_id)` equals `(subject_type, subject_id)`.

**Cost.** [An undeclared polymorphic column](undeclared-polymorphic-column-was-accepted.md) is accepted, as in 0.4.0.

**Test.** `status_index_suspends_owner_query.py`.
