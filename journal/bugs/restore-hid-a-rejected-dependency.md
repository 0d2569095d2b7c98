# After a restore, the edit after a rejected one overwrote a version of the backup

**The suspicion.** A re-executed result can be older than the checkpoint that names it, and the restore rule takes the checkpoint's
position. The plan was to give the rule the oldest position that every shown result had reached.

**Why that was wrong.** The rule uses the position to ask whether the device has seen a *lost* commit, so it needs the newest one. An older
position would let a write from a lost history pass as an ordinary one. A lagging result is a prefix of the same history, and a guard
compares its version as in any offline write. A node names no result with an omission of an earlier epoch (`has_required_commits`).

**The real cause.** `apply_push` chose between the rule of restores and [that of dependent writes](../hidden-dependencies.md). Only the
second has the oldest shown position. A pending write from a lost history got the first, for which every version of the backup is
older. So with revision 1 on the screen and the office's revision 2 in the backup, the edit with 1 was rejected, and the edit with 2
overwrote the office. By reading, a cached list has the same effect as a re-executed one.

**Fix.** Such a write in doubt takes the earlier of the two times. If it fails with that, the rule of restores is tried first, so that
`superseded` keeps its meaning, and then the trials of its triggers. The trials come last because their predicate locks outlast their rollback.
The device's own earlier write could still hide the office's version, so `recovered_versions.is_seen` marks the versions that only a restore's time has bounded.

**The status** needed no change. A re-executed result has its own time, and is `stale` 5 s after the first commit that it lacks.

**Tests.** The three cases of `restore_hides_rejected_dependency_cases.py` all overwrote the office before the fix.
