# A rejected write is applied if both the database and the device are restored

**Found by** the review of the manual's caveats, by a model.

**Cause.** Each of the two records of the rejection is lost.

**Fix.** None is possible. The restored device and database equal those of a history in which the write was never
pushed, and there it must be applied.

**Test.** `rejected_write_stays_rejected_if_the_database_and_the_device_are_restored`, which is expected to fail.
