# A disk quota refused writes although the reserve was unused

**Found by** the independent test of the clients, by a model.

**Cause.** SQLite reports `EDQUOT` as an I/O error, and only `ENOSPC` as a full disk.

**Fix.** A failed write is `StoreFull` if the thread's last system error is `EDQUOT`. A failed fsync is not, because its
transaction is whole and must be overwritten.

**Cost.** None expected: only errors are affected.

**Test.** `disk_quota_refuses_write_despite_reserve.py`. A real quota needs root, so a preloaded library gives the error.
