# A pause of PostgreSQL used up the budget of re-executed queries

**Found by** an independent test, by a model.

**How it showed.** After a pause of 1.2 s, all such queries were `stale` for over a minute.

**Cause.** Each run in flight was charged its wall time, with the pause and the wait for a connection.

**Fix.** A run is charged only the intervals in which a sample finds its backend active. After 10 s without a change to the application's
rows, the budget does not apply.

**Cost.** A run of over 50 ms is sampled. An idle database can spend more than the budget, on one run of each outdated view.

**Test.** `stall_exhausts_reexecution_budget.py`.
