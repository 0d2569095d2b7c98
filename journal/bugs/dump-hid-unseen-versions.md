# A loaded dump counted as seen

Found by an independent test, by a model. After `pg_dump` and `pg_restore`, the edit after a rejected one overwrote another writer, for each guard in a function, a trigger or a constraint. 0.4.0 has it.

**Cause.** The rule of restores counts a dump's rows as older than a write, and the check of a write in doubt used that function too. With `--single-transaction`, the device's
loaded row of `muster.device_commits` also had the xid of every row.

**Fix.** A loaded row is seen only by a device that has shown a position after the load. A record of a commit counts only under its own xid.

**Cost.** A dump has no commit times. So a write that is in doubt, and was made before the load, is rejected even if nobody has changed its rows.

**Test.** `dump_restore_hides_unseen_version_cases.py`
