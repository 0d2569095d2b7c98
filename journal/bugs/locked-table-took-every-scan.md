# The sets of one locked table took every scan connection

Found by the independent test of overload, by a model.

**How it showed.** After a restart during a migration, a set of an unlocked table waited behind 150 others.

**Cause.** Each attempt held one of four permits for a `lock_timeout` of 2 s, in one queue.

**Fix.** A scan waits 50 ms for a lock, and the table's other scans then fail at once for 500 ms. One table's sets get at
most half of the load threads, and all but one of the scan permits.

**Cost.** Many small sets of one table are built on three connections instead of four.

**Test.** `locked_table_blocks_sets_of_other_tables.py`.
