# Triggers got generic plans, and scanned tables

Found by an independent test, by a model. 500 writes that psql runs in 0.7 s took minutes.

**Cause.** A node's sessions have `plan_cache_mode = force_generic_plan`, which reached the application's functions.

**Fix.** A write that can run a function has the database's own setting, also for its deferred triggers. A trace keeps its custom plans.

**Cost.** None was measurable in a replay of Wicklow's storm (314 and 309 us per write before, 310 and 305 after). A new session plans
such a statement six times: 3% over its first 25 backlogs.

**Test.** `generic_plan_delays_trigger_backlog.py`
