# A declaration that omitted a function's table left a result outdated

**Found by** the model that wrote the check of a function's reads.

**How it showed.** `function: get_rate reads nothing` was false, and the result stayed `current` with its old value until the next minute.

**Cause.** A run compares its locks with the declared tables. An exception handler rolls its block back and releases that block's locks. A table that the
statement reads too has a lock in any case.

**Fix.** The run also compares PostgreSQL's counts of scans before and after it, which no rollback undoes.

**Cost.** Two scans of `pg_class` per run of a query that calls a declared function.

For a table that the statement reads too, neither locks nor counts say who has scanned it. A query with a declared call therefore follows all rows and columns of its own tables.
That runs all its views at each change, within the budget, also for a function that truly reads nothing. `IMMUTABLE` or `LANGUAGE sql` avoids it. The counts of a second run under
`EXPLAIN ANALYZE` could attribute the scans, but the planner and array keys add scans of their own, so that was not built.

**Test.** `rolled_back_read_of_undeclared_table.py` and `undeclared_read_of_query_table_is_missed.py`.
