# A replay overwrote an edit under an earlier clock

An independent test of 0.4.0, by a model, found it.

**How it showed.** Promise (docs/restores.md): a write from a lost history is applied only if every row version that it reads or changes is
older than it.

**Cause.** `muster.is_committed_by` compares a version's commit timestamp with the time of the lost write, and ignores its xid unless it has
a replication origin. PostgreSQL takes that timestamp from the wall clock, with no order between servers. If the restored server's clock is
behind by more than the outage, an edit after `muster restore` counts as part of the backup. The declaration is too early as well, so the
write waits as `restore_not_declared` until the operator repeats it. The replay then overwrites the edit. No page of the manual requires
synchronized clocks. It needs `cc`.

**Fix.** A declaration records its epoch. A version whose xid follows a declaration of a later epoch than the write's is newer, whatever its
commit time.

**Cost.** On such a server, the declaration still counts only for the writes before its time, and must be repeated.

**Test.** `replay_overwrites_edit_under_earlier_clock.py`
