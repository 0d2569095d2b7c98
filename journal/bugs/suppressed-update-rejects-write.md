# A row that a trigger leaves unchanged rejects its write

Found by an independent test, by a model. Under `suppress_redundant_updates_trigger`, a save of two rows is rejected as `no_row` if one is unchanged.

## Cause

PostgreSQL's row count omits a row for which a BEFORE trigger returns NULL.

## Fix

Another trigger can return NULL to refuse a stale version, so only the built-in function's rows count as affected. A statement of such a table runs under `EXPLAIN ANALYZE`, whose calls
of that trigger and of the next one give their number. PostgreSQL plans it at each write.

A row still counts as missing if either trigger has a `WHEN` or a list of columns, if the table is partitioned, or in a statement with `WITH` that runs combined.

Tests: `unchanged_row_rejects_transaction.py`.
