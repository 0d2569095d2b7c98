# A pending edit overwrote the writer who got its version after a restore

**Found by** the independent tests of the core and of the operator's tools, by models. Nothing was reported.

**Cause.** A restore sets a row's version back, as it does a sequence. Only keys were checked.

**Fix.** A pending write may match a version only if the backup had it, a replay put it there, or an earlier pending write of its device
did so on top of such a version. Making the write depend on its device's `lost` writes, as one test suggested, would miss a version that
plain SQL had produced.

An independent review, by a model, found four faults in my first version.

| Fault | Fix | Test |
|---|---|---|
| It used the replays' record of the backup's values, so a replay overwrote a pending write that had assigned such a value. | Versions have their own table. | `replay_overwrites_later_pending_write.py` |
| One doubtful row put the write's other rows in doubt. | Each row has its own record. | `edit_of_own_pending_version_is_superseded.py` |
| After a crash with empty nodes, any other edit of the row caused a rejection. | Versions need evidence of a restore. | `crash_rejects_edit_with_unchanged_version.py` |
| It missed a parent's version, and `<=`. | Both are checked. | `parent_version_guard_matches_reissued_version.py` |

**Open.** A move gives every row a new `xmin`, so its versions are in doubt (`shard_move_after_restore_rejects_version_guard.py`,
which is expected to fail).

**Cost.** Each write that was pending at a restore takes a subtransaction and a row of `muster.backlog_transactions`. It is also rejected if
another writer has changed its row without changing the version, or if its row has since moved to another shard. This was not timed.

**Test.** `restore_reissues_guarded_version.py`, `edit_after_lost_write_overwrites_other_writer.py` and `pending_versions_survive_restore.py`.
