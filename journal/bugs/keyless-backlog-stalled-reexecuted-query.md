# Updates without a key stalled a device with a re-executed query

**Found by** an independent test, by a model.

**How it showed.** With 500 of them pending and a result of 10,000 rows, each further write took 3 s.

**Cause.** After each write, every pending condition was tested on every row.

**Fix.** The conditions are indexed by a value that they require. One without an equality is still tested on each row.

**Test.** `keyless_backlog_stalls_reexecuted_query.py`.
