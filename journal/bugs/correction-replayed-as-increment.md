# `n = n + (:counted - n)` was replayed as an increment

**Found by** the independent test of the core, by a model. It overwrote a later write.

**Cause.** Only one operand of the sum was examined.

**Fix.** A sum or difference whose operands both compute with the column is an assignment.

**Cost.** None expected: the outline has one more test.

**Test.** `replayed_correction_counts_as_increment.py`.
