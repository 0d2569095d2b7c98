# A guard on a parent's version waited after a restore

Found by the independent review of the version check, by a model.

**How it showed.** A valid write under a policy role waited with `permission denied`.

**Cause.** The check reads the version as the nodes' role, and `muster grants` omitted the tables that only a policy role reads.

**Fix.** `muster grants` includes each table in which such a guard may compare a version. The upgrade already has the step
of applying its output.

**Cost.** The nodes' role can read those tables.

**Test.** `parent_version_guard_waits_after_restore.py`.
