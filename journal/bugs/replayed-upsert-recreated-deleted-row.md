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
deletions also kept a replay waiting, because it needed an empty queue. That fix has no test in the repository.

**Open.** After a deletion that no node saw, the database equals one in which nothing happened. An insert within a function
or trigger is not checked, because its key is unknown.

**Cost.** The later of two devices' upserts of a new row is rejected if it returns first. In those 30 days each node writes
a row per deletion, and a replayed insert waits for one barrier. Neither was timed.

**Test.** `replayed_upsert_recreates_row_deleted_after_restore.py`, `replayed_upsert_inserts_only_a_row_that_it_first_inserted`
and `replayed_insert_does_not_create_a_row_that_was_inserted_and_deleted_after_the_restore`. The open case is
`replayed_insert_does_not_create_a_row_that_was_deleted_while_no_node_ran`.
