# A replay was `superseded` although nobody else had written its row

**Found by** the review of the manual's caveats, by a model.

**Cause.** The clock is marked twice a second, so a row from just before a crash-consistent backup counted as later.

**Fix.** Each push transaction writes a mark of its own, in a subtransaction whose xid follows those of its mutations.

The first deployment also marks the rows that are older than every primary key, which are those of a dump without the
`muster` schema.

**Tried.** A row that plain SQL changed in that half second, or any row of a physical backup without the schema, stays
in doubt and is reported: nothing tells it from an edit between the restore and the first mark. The checkpoint of the
server's start would not do, because the server may have restarted after such an edit.

**Cost.** Two statements per push transaction, which were not timed.

**Test.** `replay_is_superseded_without_other_writer.py` and `successor_database_rejects_every_replayed_update.py`. The
open case is `successor_from_physical_backup_rejects_replayed_update.py`.
