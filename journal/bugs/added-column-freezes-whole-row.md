# A whole row missed the updates of an added column

**Found by** an independent test, by a model.

**How it showed.** `json_agg(t)` stayed `current` with the old value of a new column.

**Cause.** The read set listed the columns that the table had at the deployment.

**Fix.** A read of all columns is a read of the whole row, which also covers `*` in a function's text body.

**Cost.** Such a query gets a new plan id at its next deployment.

**Test.** `added_column_freezes_whole_row.py`, and `harmless_migrations_keep_queries` of `reexecution_schema_cases.py`.
