# A left join with a delegated condition dropped rows

Found by the independent test of SQL, by a model.

**How it showed.** `jobs LEFT JOIN reports ON ... AND filed_at::date = due_at::date WHERE reports.job_id IS NULL` was
`current` and empty.

**Cause.** While PostgreSQL had not answered the ON condition, the node kept the partner, found WHERE false with it, and
dropped the question as not needed.

**Fix.** A row with an undecided ON condition is excluded only if it is excluded both with the partner and without it.
Those two trials ask PostgreSQL nothing, because it might never evaluate their operands.

**Rejected.** Reading the partner's columns as unknown. A claim on the partner could then no longer exclude the row, so
an error in ON would tell a device about a row that it may not read.

**Cost.** Such a row is evaluated twice more until the answer arrives.

**Tests.** `left_join_delegated_condition.py`; `rewritten_queries_match.py`.
