# A standby copied a node's slot late

**Found by** CI on a busy machine: `automatic_failover_keeps_the_stream` waited 120 s for a synchronized slot on PostgreSQL 18.

**How it showed.** A failover before that copy makes every node rebuild its views.

**Cause.** The failed run kept no server logs. In a passing run, each standby logged "could not synchronize replication slot" until
the primary's slot had passed the standby's own `catalog_xmin`. A slot advances only at a record of the running transactions, written
every 15 s, and the standby doubles its delay after each attempt, up to 30 s. A former primary starts late: it must
rejoin, a node must drop its old slot of the same name (within 25 s), and its worker restarts after 10 s.

**Fix.** The slot's owner requests such a record once a second for a minute after a standby has connected. A first fix counted the minute
from the start of the node's session, and the test failed once more. That the former primary had missed that minute is inferred from the logs of six
passing runs, where it began to copy 13 to 31 s after the promotion.

**Cost.** Up to 60 more records after a start, a failover or a standby's return, each with a few fsyncs in the walsender.

**Test.** That test took 113 s before and under 60 s after, one run each. It does not fail reliably without the fix.
