# A dump into a running server turned off the version check

Found by the independent test of the operator's tools, by a model.

**How it showed.** A pending edit silently overwrote an edit that another device had made after the restore.

**Cause.** [An earlier fix](version-just-before-a-backup-was-in-doubt.md) counted a push as the backup's if its server had
started before the last clock mark. Without a restart, that includes every later push.

**Fix.** A push counts only if it also precedes the start of every epoch that has a later mark. That covers a promoted
standby and the target of a shard move too.

**Cost.** One read of the clock marks per write that was pending at a restore.

**Test.** `dump_into_running_server_reissues_guarded_version.py`.
