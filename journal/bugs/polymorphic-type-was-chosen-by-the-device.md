# A device chose the type of a polymorphic reference

Found by the independent test of the operator's tools, by a model.

**How it showed.** With `subject_id = :auth_user_id AND subject_type = :kind`, user 7 read the comments on team 7. So
did a join under `subject_type = 'Job' OR subject_type = 'Team'`.

**Cause.** A claim restricted such a column whatever its type was, and an `OR` kept the fact that the type equals some
constant.

**Fix.** The fact includes the constant. A claim needs the type too, unless the column's name says what it identifies,
as in `device_id = :auth_device_id`.

An independent test, by a model, showed that a join to a table of types also counted as a constant
(`joined_type_restricts_polymorphic_reference.py`). Another column now counts only if constants select its row, or if it is
the type of the reference on the other side. Django's `model = 'job'` alone does not: two applications can each have that model.
The refusal names the type's column and the condition that it needs.

**Cost.** None at run time. A deployed definition that omits the type is suspended until it is corrected or annotated.

**Tests.** `polymorphic_type_alternatives_restrict.py`; `access_proofs.rs`.
