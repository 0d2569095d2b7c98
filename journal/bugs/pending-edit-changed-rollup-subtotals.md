# A pending edit changed the subtotals of a `ROLLUP`

**Found by** an independent test, by a model, as a lead.

**How it showed.** A subtotal row that had the edited row's key got the edited value in place of its NULL.

**Cause.** The columns of a grouping set counted as those of a table's row.

**Fix.** No column of a query with grouping sets does.

**Cost.** Such a result shows no pending write, and awaits confirmation.

**Test.** `pending_write_leaves_subtotals` of `reexecution_cases.py`.
