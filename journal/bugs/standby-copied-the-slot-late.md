# A standby copied a node's slot late

**Found by** CI on a busy machine: `automatic_failover_keeps_the_stream` waited 120 s for a synchronized slot on PostgreSQL 18.

**How it showed.** A failover before that copy makes every node rebuild its views.

**Cause.** The failed run kept no server logs. In a passing run, each standby logged "could not synchronize replication slot" until
the primary's slot had passed the standby's own `catalog_xmin`. A slot advances only at a record of the running transactions, written
every 15 s, and the standby doubles its delay after each attempt, up to 30 s. Why the failed run missed every attempt is not known.

**Fix.** If the server has physical slots, the slot's owner requests such a record once a second for the first minute of each session.

**Cost.** Up to 60 more records after a start or a failover, each with a few fsyncs in the walsender.

**Test.** That test took 113 s before and under 60 s after, one run each. It does not fail reliably without the fix.
