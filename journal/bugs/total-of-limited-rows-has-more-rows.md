# A total of limited rows has `has_more_rows`

**Found by** an independent test, by a model.

**How it shows.** A one-row total over a subquery with a `LIMIT` reported `has_more_rows`.

**Cause.** A composed query copied the flag from each part and branch.

**Fix.** Their flag counts only if the query's own `LIMIT` was passed on to them.

**Cost.** None.

**Test.** `total_of_limited_rows_has_more_rows.py`.
