# Costs that remain

These cost time, and break no promise. They were noted at 5416902.

| Cost | Evidence |
|---|---|
| A write that equates no column with a value reads every row of its table that the device's lists have: 108 ms at 50,000 rows. The slowest of other writes to such lists takes up to 39 ms. | `measure_query_forms`. T7 allows 16 ms. |
| On PostgreSQL 15, a promotion without a cluster manager that copies `muster_failover` rebuilds every view. | `database-failover.md` |
| A reconnect to wiped nodes costs 2.3 times its compressed changes, although the sets keep their logs. | `transports.md` |
| A first sync shows its lists 16 to 51 ms later than with 4f7e059, and stores large sets 2 to 7% more slowly. | `device-cpu.md` |
| A node that dies silently costs an open connection 5 s. | By reading. |
| An Android application that never calls `setOnline(true)` needs seconds to notice a link, where version 0.1.0 needed 250 ms. | By reading. |
