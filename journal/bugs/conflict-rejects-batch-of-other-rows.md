# A conflict rejected a batch of other rows

An independent test of 0.4.0, by a model, found it.

**How it showed.** After a version conflict on one row, a batch save of three other rows, which nobody has changed, is
`dependency_rejected`. The batch names each row by its primary key and has the version that the device showed. The table has an `updated_at`
trigger, without which the batch is applied. The rejection says that the device "had not seen" a row.

**Fix.** The trace counted the rows of a locked page and those that the planner's index visited. If the statement's own scan is the only
one, or each fetched row is changed, only the changed rows count.

**Cost.** None.

**Test.** `conflict_rejects_batch_of_other_rows.py`
