# A partition's changes went to its former table

Found by the independent test of the database, by a model.

**How it showed.** After a partition moved to an archive table, or while its concurrent detachment waited, each update
put its row back into the old table's `current` list.

**Cause.** The decoder kept a partition's table until pgoutput described the relation again, and took it from a list
that can be a second old.

**Fix.** The decoder forgets the owner after each transaction that invalidates it, and accepts only a table that is also
an ancestor in PostgreSQL's catalog.

**Rejected.** Forgetting it at the invalidation itself. A later row of the same transaction would look the owner up
before that transaction is visible.

**Cost.** One query per relation after an invalidation.

**Tests.** `moved_partition.py`; `partition_detached_concurrently.py`.
