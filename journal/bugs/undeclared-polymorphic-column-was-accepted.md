# An undeclared polymorphic column is accepted

**Found by** a review of the journal, by a model.

**Symptom.** `subject_id = :auth_user_id` beside a free `subject_type` returned other owners' rows. Release 0.3.0 had refused it by its name.

**Cause.** Only a declaration made a column polymorphic.

**Fix.** A column without a foreign key that an index finds directly after a text or an enum, as in the index that Rails and Laravel create, counts as polymorphic
beside a claim until `access.conf` declares it either way. The claim then restricts only with a fixed type, and no mutation may choose that type. A deployment suspends an installed version likewise.

| Tried | Outcome |
|---|---|
| The same refusal, first | Undone, because it [refuses an index on `(status, owner_id)`](status-index-suspends-owner-query.md) |
| A warning | It left the leak |
| A doubt after any foreign key too, as in Django's generic relations | Not built. It has the shape of every membership table whose users are in another system. |
| A declaration for every claim on a column without a foreign key | Not built. It would refuse nearly every application with such users. |

**Cost.** An application with such an index on an ordinary column needs the line `polymorphic: ... by nothing`, which the refusal prints.

**Open** without such an index. `(subject_type text, subject_id int)` then equals `(title text, owner_id int)` in every system catalog but for its names, so no rule can refuse only the first.

**Test.** `undeclared_polymorphic_column_is_accepted.py` and `column_that_is_indexed_like_a_polymorphic_reference_needs_its_type`. `unindexed_polymorphic_column_is_accepted.py` is expected to fail.
