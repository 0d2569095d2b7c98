# A writer that was open across DDL left a ghost row

Found by the independent test of the database, by a model.

**How it showed.** A reassigned row stayed `current` if its writer was open while an enum label was renamed, or while
the table returned to the publication.

**Cause.** Neither statement waits for writers. The views were fetched without the open transaction, and the stream then
had its rows with the old label, or not at all.

**Fix.** Recording a table's new state also records its open writers, and the table is invalidated again when one ends.
After a gap in the publication, its queries fail until they have ended. The decoder invalidates a table at once for a
label that its enum lacks.

A deployment that binds a mutation holds a writer's lock, so a poll could count it as one and invalidate the table twice. That made
`table_that_leaves_the_stream_cannot_be_fetched_until_it_is_deployed_again` fail now and then. It now polls whenever that lock is held, and
then failed 7 of 8 runs without this fix, and none of 32 with it. The deployment now records the states before that transaction.

**Rejected.** Failing the queries for every kind of DDL. A long transaction would then stop lists after a harmless
migration.

**Cost.** Under write load, a change of the schema makes nodes fetch the table's views twice. If another value takes a label under an
open writer, the decoder cannot tell, and its row was wrong for up to a second. Those queries now fail until the writer has ended.

**Tests.** `enum_renamed_under_open_writer.py`; `republished_under_open_writer.py`;
`enum_labels_swapped_under_open_writer.py`; `large_set_follows_ddl.py`.
