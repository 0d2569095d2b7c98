# A `mutate` that failed at its fsync had saved the write

**Found by** the check of the documentation against the code, and then reproduced with a preloaded `fsync` that fails.

**Symptom.** `mutate` answered `store_failed`. After a crash the write was pushed, so a retry applied it twice.

**Cause.** SQLite writes a transaction's frames before it syncs them, and its recovery commits every intact frame.

**Fix.** After a failed commit, the device writes one page at the same offset of the WAL, which breaks the checksums of
the failed transaction. A disk that keeps the first write through a power loss and drops the second is beyond this.

**Test.** `failed_fsync_saves_write.py`.
