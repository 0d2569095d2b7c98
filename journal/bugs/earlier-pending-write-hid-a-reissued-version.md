# An earlier pending write hid a reissued version

Found by the independent review of the version check, by a model.

**How it showed.** After a restore, a pending edit silently overwrote another writer, if the device's previous write had
changed the row through a trigger or without its key.

**Cause.** Every row with the xid of an earlier pending write counted as known, whatever that write had found there.

**Fix.** As in a replay, the change counters show such rows. The attempt is rolled back, their versions are read, and the
write runs again. Its xid counts only if it accounts for every changed row and none was in doubt.

**Cost.** Such a write runs twice. In a debug build, the check of a plain edit took 3.1 ms instead of 2.6 ms, in one run of 200
edits on a busy machine. The search stops at 1,000 rows and scans no table above 128 MB, so that it cannot time out a
push. Beyond that the versions stay in doubt.

**Tests.** `earlier_pending_write_hides_reissued_version.py` and `trigger_versions_survive_restore.py`.
