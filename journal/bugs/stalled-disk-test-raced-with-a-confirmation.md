# The test of a stalled disk raced with a confirmation

**Found by** a model that repeated the reproducers of stalls and locks. One of five runs failed.

**How it showed.** `stalled_disk_keeps_result_current.py` reported that the write's result was `current` with a reassigned row.

**Cause.** The test was wrong. The write's result was `stale`. About 2 ms later the device read a confirmation from before
the reassignment, which was then 3 s old, and correctly reported the old rows as `current`. The test read whichever result was the last.

**Fix.** The stall lasts until the reassignment is over 5 s old, so that no `current` result may have the row. The test
checks every result after the stall instead of one. It fails if the driver does not check the stalled call's outputs. Another model
reviewed the change, and saw it fail on 5416902.

**Cost.** The script takes 5 s longer.
