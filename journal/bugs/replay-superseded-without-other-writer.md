# A replay was `superseded` although nobody else had written its row

**Found by** the review of the manual's caveats, by a model.

**Cause.** The clock is marked twice a second, so a row from just before a crash-consistent backup counted as later.

**Fix.** Each push transaction writes a mark of its own, in a subtransaction whose xid follows those of its mutations.

The first deployment also marks the rows that are older than every primary key, which are those of a dump without the
`muster` schema.

With `track_commit_timestamp`, a row's commit time decides (`commit_timestamps_admit_replay_into_successor.py`).

**Open, with a proof.** Without that setting, take a physical backup without the schema, and an edit of row 1. In one history the edit
precedes the backup. In another, an earlier backup is restored, the same edit is made, and the server crashes. A snapshot of that disk is
a backup of the first history, apart from the times in its WAL and control file, which the checkpoint after the recovery replaces. The
first deployment thus finds equal databases, and the replay must be applied in one and rejected in the other. The same holds for a row
that plain SQL changed after the last mark.

**Cost.** Two statements per push transaction, which were not timed.

**Test.** `replay_is_superseded_without_other_writer.py` and `successor_database_rejects_every_replayed_update.py`. The
open case is `successor_from_physical_backup_rejects_replayed_update.py`.
