# A public row was changed through a reference

**Found by** an independent test, by a model.

**Symptom.** A device rewrote a template that all tenants share.

**Cause.** A foreign key passed the right to write on to its parent, although a mutation may store the key of a public row there.

**Fix.** For writing, a column that can refer to a public row is no restricted value. Those are the foreign keys to such a table, and the columns in which some mutation stores a key that it may only read.

**Cost.** Each mutation is analysed once more. A write to the parent must compare its owner with a claim.

**Test.** `public_row_is_changed_through_reference.py`, and `reference_to_a_public_row_gives_no_right_to_change_it`.
