# A replayed upsert brought back a row that was deleted after the restore

**Found by** the independent test of the operator's tools, by a model.

**Cause.** A missing row counted as missing in the backup.

**Fix.** The receipt says whether the upsert inserted, and one that first updated may not insert.

**Tried.** If the write first inserted, and the row is created and deleted again after the restore, the replay still
inserts it. That database equals one in which nothing happened, so only rejecting every replayed insert would prevent
it. The table's deletion counter is late and is reset by a crash, so it proves nothing.

**Cost.** The later of two devices' upserts of a new row is rejected if it returns first.

**Test.** `replayed_upsert_recreates_row_deleted_after_restore.py`, and
`replayed_upsert_inserts_only_a_row_that_it_first_inserted`. The open case is
`replayed_insert_does_not_create_a_row_that_was_inserted_and_deleted_after_the_restore`.
