# A written row left a derived list between its verdict and the confirmation of the large set

**Found by** the independent test of the core, by a model.

**Cause.** Another writer had deleted the row, so the set's position disproved it. Only an undecided write kept it, and a verdict can precede the set's confirmation.

**Fix.** Against data of the parent's own position, every write after the parent's watermark keeps the row.

**Cost.** None was measured. **Test.** `upsert_leaves_derived_list_of_large_set.py`.
