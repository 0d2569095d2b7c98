# A run that waited for a view's lock executed the unchecked view

**Found by** an independent test, by a model.

**How it showed.** A device got other tenants' rows as `current` during a short migration.

**Cause.** The check read the system catalogs in the run's snapshot, and PostgreSQL executed the newer definition.

**Fix.** The check precedes the statement. The `xmin` of each catalog row is read in the snapshot, and again after the transaction. If they
differ, the result or error is discarded and the run is repeated.

**Cost.** Two more catalog queries in each run. They are prepared and pipelined, and a run has as many round trips as before or fewer.

**Test.** `waiting_run_misses_view_change.py`.
