# A replay was `superseded` although nobody else had written its row

**Found by** the review of the manual's caveats, by a model.

**Cause.** The clock is marked twice a second, so a row from just before a crash-consistent backup counted as later.

**Fix.** Each push transaction writes a mark of its own, in a subtransaction whose xid follows those of its mutations.

**Tried.** A row that plain SQL changed in that half second, or any row of a backup without the `muster` schema, stays
in doubt and is reported: nothing tells it from an edit between the restore and the first mark.

**Cost.** Two statements per push transaction, which were not timed.

**Test.** `replay_is_superseded_without_other_writer.py`. The open case of a backup without the schema is
`successor_database_rejects_every_replayed_update.py`.
