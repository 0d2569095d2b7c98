# How many pushes execute at once

## Problem

In S1 the database used 89% of its 8 cores, and 30 push backends took turns on them. A write has about 410,000 instructions (callgrind), and
took 270 to 320 us there against 120 to 180 us alone. The rest is cold caches and lock convoys: of 26 active pushes, 6 to 7 waited for `WALInsert` and
2 to 3 for `LockManager`, whose holders had been preempted. Fewer connections help, but a distant standby needs them all, and so does a larger primary.

## Options

| Option | Verdict |
|---|---|
| A setting for the primary's cores | Rejected. Nobody would set it, and SQL cannot read the cores or its own CPU time |
| The decoding lag as the signal | Rejected. The walsender waited only 1.5 to 2.5 s for a core, in good and in bad runs |
| A write's median time as the cost without contention | Rejected. It needs no history, but takes reads from disk for contention, where concurrency helps most |
| Admit a transaction when the last one's predicted time is over | Rejected. Without feedback within a window, 20% of error adds 16 transactions |
| **Compare the execution time per write with its recent minimum, as FAST TCP does with the round trip** | Chosen. The database reports that time. The node's own time gives the ratio of running to executing transactions |

The minimum drifts upwards under lasting load, and is too low after the mix of mutations changes. So all nodes start again from two transactions
at every fifth second of the wall clock. In the unit test's model, that uses 88 to 99% of 2 to 32 cores.

**Wrong guess:** that a window of 512 writes is enough. With 32 cores and a distant standby that is a tenth of a round trip, and the model used 42% of the cores.
A window now also lasts for as many transactions as are running.
