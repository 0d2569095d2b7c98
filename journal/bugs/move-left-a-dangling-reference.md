# A move left a dangling reference

An independent test, by a model, found it. A site lost the key after the comparison, and the target's job referred to no row.

**Cause.** A round checked the references from changed rows, and none to a row that it deleted.

**Fix.** It checks those too, and the move fails with the row's name.

**Cost.** A round in which a referenced row disappears reads the referring tables.

**Tests.** `move_leaves_dangling_reference_after_key_change.py`.
