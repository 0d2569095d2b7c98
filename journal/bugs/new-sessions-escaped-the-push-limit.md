# New sessions escaped the push limit

**Found by** a model that sampled the primary after a failover (`failure-at-peak.md`).

**How it showed.** A transaction stopped counting after 100 ms plus 1 ms per write, which a new session's first one outlasts. So every connection started one,
and they delayed each other further. In a storm on 3 cores, with 30 sessions, up to 25 were running or waiting for a lightweight lock.

**Cause.** Elapsed time stood for "blocked", although it also grows with the wait for a core. The slow first transactions also became the limit's baseline,
so it took later contention for normal, and rose to 6 to 10 transactions per node.

**Fix.** A transaction counts until PostgreSQL reports that its commit begins, or two samples of `pg_stat_activity` find it neither working nor reading. The timeout remains, at 1 s.
A session's first 128 writes are no sample of the execution time.

**Cost.** Two transactions that compute for long delay their node's other long backlogs by up to 1 s plus 1 ms per write, in place of 100 ms plus that.

**Test.** `transactions_of_new_sessions_stay_within_the_limit`, which is a model. A real failover was not timed again.
