# A `mutate` that failed at its fsync had saved the write

**Found by** the check of the documentation against the code, and then reproduced with a preloaded `fsync` that fails.

**Symptom.** `mutate` answered `store_failed`. After a crash the write was pushed, so a retry applied it twice.

**Cause.** SQLite writes a transaction's frames before it syncs them, and its recovery commits every intact frame.

**Fix.** After a failed commit, the device writes one page at the same offset of the WAL, which breaks the checksums of
the failed transaction. A disk that keeps the first write through a power loss and drops the second is beyond this.

**Regression.** Once the WAL was emptied after each write, that page needed an fsync of the WAL's header first, which
failed too. The first script then failed before its transaction, and so passed. The independent test of the clients
found this. The page is now written without any fsync, and after any request that fails in this way, because a failed
`discard_write` took effect too.

**Cost.** None expected: it runs only after a failed commit.

**Tests.** `failed_fsync_saves_write.py` and `failed_second_fsync_saves_write.py`.
