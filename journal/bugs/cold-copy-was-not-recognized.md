# The undeclared restore of a stopped server's copy was not recognized

**Found by** the independent test of the fixes for reissued keys, by a model. A pending write used a reissued key.

**Cause.** After a start without recovery, the last checkpoint stood for the start, even if it was a later one.

**Fix.** Then the position of the last mark before the start does.

**Cost.** If no node runs between a clean restart and the next checkpoint, the pending writes of a device that was
connected in the last half second are checked as after a restore.

**Test.** `cold_copy_skips_check_of_reissued_key.py`.
