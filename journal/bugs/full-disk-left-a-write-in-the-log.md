# A full disk left a saved write only in the WAL

A reading of the journal, by a model, found it.

**How it showed.** With no reserve and room for one copy of a write, `mutate` succeeded. After a crash and damage to the WAL, the write was
rejected as `damaged`. With a reserve it did not reproduce, because the reserve lends its space to the copy.

**Cause.** The commit needed space only in the WAL, and the failure of the copy into `STORE` was ignored.

**Fix.** The native device extends `STORE` with zeros before the commit, as the web SDK's VFS does.

**Cost.** One more write per new page. A nearly full disk must have room for both copies of a write at once. A file system that copies on
write can still refuse the copy.

**Test.** `full_disk_leaves_saved_write_in_log.py`
