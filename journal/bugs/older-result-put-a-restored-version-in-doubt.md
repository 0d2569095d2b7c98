# An older large set or list put a version from after a restore in doubt

Found by a review of the promise check's `superseded` verdicts, by a model.

**How it showed.** Valid edits were `superseded` while a result from before the restore was open.

**Cause.** Any large set, and any JSON value, counted as the source of every argument. An older list also shows the
version that a pending write produces. The next edit then counted as older than the restore, but that write did not, so
the server had no record of its version.

**Fix.** A large set whose result has every row is searched like a list, and a JSON value must contain the argument. The
server records the versions of each write that precedes an older one in its push.

**Open.** A set beyond the result's limit still puts every write in doubt: reading millions of rows from the disk at each
write would take seconds. Two writes in different pushes are not related either.

**Cost.** While such a set is open, each write scans up to 20,000 rows in memory. It was not timed.

**Tests.** `cached_large_set_rejects_newer_version.py` and `cached_list_rejects_version_of_own_write.py`.
