# After an upgrade on a full disk, a store with a backlog did not open

**Found by** the independent test of the clients, by a model. It was a regression of [the checksums](damaged-pending-write-was-applied.md).

**Symptom.** A store of 5416902 with 500 pending writes of 5 kB failed every opening with `store_full`. With 80 writes of
100 kB it opened, but could not store their rejections.

**Cause.** The upgrade added checksums and positions to all pending writes in one transaction, whose WAL took the whole
reserve. A write that it had not reached was then rewritten with all its bytes by its verdict.

**Fix.** Both files are migrated first. The writes follow in transactions of 128 kB, with the reserve if they need it.

**Cost.** The first opening rewrites each pending write twice, with several fsyncs per 128 kB.

**Tests.** `upgrade_on_full_disk_blocks_opening.py` and `released_rejections_do_not_fit_full_disk.py`.
