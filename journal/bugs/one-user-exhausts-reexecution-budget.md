# One user's slow reports stopped every re-executed query

**Found by** an independent test, by a model.

**How it showed.** Another user's query of under a millisecond was `stale` for over a minute.

**Cause.** A run is charged at its end, so slow runs overdrew the node's budget, and that debt stopped all runs. Each partition also had its
own budget for a subject.

**Fix.** While the node is in debt, views whose last run was quick continue at half of the rate, and add to the debt. The partitions share a
subject's budget.

**Cost.** The first run of a slow view is admitted as a quick one.

**Test.** `one_user_exhausts_reexecution_budget.py`, and `slow_runs_delay_only_slow_runs_and_their_owner`.
