# A restart added a row beyond a derived list's LIMIT

**Found by** the independent test of offline use, in 3 of 20 random days.

**Cause.** To continue a result, a derived query encodes its shown written rows. It also encoded those that the `LIMIT`
cut. They then counted as shown, and a shown row whose position is unproven stays. The first guess, an entry that was not
decided again after a checkpoint, was wrong: the result before the restart was the right one.

**Fix.** Only rows of the last result are encoded.

**Cost.** None.

**Test.** `restart_adds_derived_row.py`.
