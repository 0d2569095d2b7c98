# A pending edit was sorted with its column's old type

**Found by** the independent test of offline use, by a model.

**Symptom.** After `integer` became `numeric`, a row with a pending edit left a top-3 list and returned with the verdict.

**Cause.** The overlay matches columns by name. A write and an image keep their catalog's type, so an integer's sort key was compared with those of numerics.

**Fix.** Each query converts the values of a row to its own types, and each statement converts those of its target. A value that a cast back does not restore becomes unknown, such as 45.5
in an integer column.

**Cost.** One comparison per column of each written row. A key column that changes its representation is not converted.

**Test.** `pending_write_old_type.py`.
