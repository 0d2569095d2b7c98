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

**A disk that becomes read-only,** as with ext4's `errors=remount-ro`, refuses that page too. The independent test of the
core found that the call still said `store_failed`. Nothing can erase the write then, so the call fails with `write_outcome_unknown`.

**Cost.** None expected: it runs only after a failed commit.

**Tests.** `failed_fsync_saves_write.py`, `failed_second_fsync_saves_write.py`, `read_only_disk_saves_failed_write.py`.
