# A function's handler caught the lock timeout of a push

Found by the independent test of writes, by a model, as a lead.

**How it showed.** While another transaction held a row for more than 0.5 s, a function with `EXCEPTION WHEN OTHERS THEN
RAISE EXCEPTION` rejected a valid write. With `THEN NULL`, the write was confirmed without its effect.

**Cause.** Pushes set `lock_timeout`, and `OTHERS` matches its error. The same SQL in its own session would have waited.

**Fix.** An exclusive write that has taken as long as the timeout, and can reach a handler, is rolled back. The node runs
it again without `lock_timeout`, and cancels it once `pg_locks` shows a wait of 0.5 s. `OTHERS` does not match a
cancellation, so the write waits with `55P03`.

**Options that were dropped.** PostgreSQL keeps no trace of a caught timeout. Treating every slow write as a wait would
block a function that is only slow. With no limit at all, a deadlock could abort the application's transaction, or reach
the handler. Cancelling in every push would depend on a node that may be paused.

**Limits.** Code is matched as text, as for the readers of claims. A handler that names `query_canceled` still runs.

**Cost.** Such a slow write runs twice and closes its session. If its node is paused during the second run, it can wait
for the whole 10 s of a push. If the node is killed, `client_connection_check_interval` ends it.

**Tests.** `handler_catches_lock_timeout.py`; `push_of_killed_node_waits_without_lock_timeout.py`.
