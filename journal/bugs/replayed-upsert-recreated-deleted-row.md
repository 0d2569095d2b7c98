# A replayed upsert brought back a row that was deleted after the restore

**Found by** the independent test of the operator's tools, by a model.

**Cause.** A missing row counted as missing in the backup.

**Fix.** The receipt says whether the upsert inserted, and one that first updated may not insert.

If the write first inserted, and the row is created and deleted again after the restore, the database has no trace of that.
So from the detection of a restore until 30 days after its declaration, nodes record each deleted or changed key that the
change stream shows, for the tables into which a mutation inserts. A replayed insert waits until the record is up to date.

**Tried.** The table's deletion counter is late and is reset by a crash, so it proves nothing. Triggers would also see the
tables that no query reads, but would stay in the application's schema and dumps, and would make its deleting mutations
commit one at a time. I did not build them.

An independent test, by a model, found that my first version took a row that one replay inserted and deleted for another writer's
(`replay_takes_own_deletion_for_another_writers.py`). A transaction in which every device replays is now skipped whole. Steady
deletions also kept a replay waiting, because it needed an empty queue.

Nodes now record the deletions from every queried table whose key two writers can choose. A replay whose function or trigger inserts
looks those keys up afterwards. A `TRUNCATE`, or a deletion whose rows the stream omits, puts every such key of its table in doubt.
`replay_deletions.rs` tests these, and the steady deletions.

**Open, with a proof.** The lost write inserted row 8. After the restore, with no node connected, the office inserts and deletes row 8
in one history and row 9 in another. After a vacuum and a checkpoint, the tables, indexes, statistics and `muster` schema are equal, and so
are the nodes and the device. The replay must be rejected in the first and applied in the second. Only something in the backup could
record the difference. A base backup or a dump has no slot, and Muster promises to add no trigger. A slot from `muster restore` would
cover only the time between steps 3 and 4 of the procedure. A table that no query reads could be covered by publishing it, which changes
the customer's publication and was not built.

**Cost.** A whole write is rejected if its trigger would set a marker row that someone has set and cleared since the restore
(`cleared_marker_rejects_replayed_inserts.py`, which is expected to fail). Applying it would undo that deletion silently.
A deletion whose rows the stream omits also rejects the inserts of other keys
(`replayed_insert_comes_back_after_a_deletion_of_another_row_without_row_events`, which is expected to fail). Keeping those keys would
undo the bound on a node's memory, and a `TRUNCATE` has none.
The later of two devices' upserts of a new row is rejected if it returns first. In those 30 days each node writes
two rows per deletion, one with its key, and each replayed push waits for one barrier. Neither was timed.

**Test.** `replayed_upsert_recreates_row_deleted_after_restore.py`, `replayed_upsert_inserts_only_a_row_that_it_first_inserted`
and `replayed_insert_does_not_create_a_row_that_was_inserted_and_deleted_after_the_restore`. The open case is
`replayed_insert_does_not_create_a_row_that_was_deleted_while_no_node_ran`.
