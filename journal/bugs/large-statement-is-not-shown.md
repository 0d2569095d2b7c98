# A statement over many rows of a large set is not shown

**Found by** a review of the manual, by a model. It is open.

**How it shows.** If the pending statements without a key match over 100,000 rows of a large set, the set does not show them. It is incomplete and awaits confirmation.

**Cause.** The overlay holds each written row in memory, so the device stops loading targets at that count.

**Fix.** None was attempted. The scans, the order pages and the indexes of a set would have to apply the statement to each entry that they read.

**Test.** `statement_exceeds_memory_limit_of_set.py`, which is expected to fail.
