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

The minimum drifts upwards under lasting load, and is too low after the mix of mutations changes. So all nodes start again from 1.5 executing transactions
at every fifth second of the wall clock. In the unit test's model, that uses 88 to 100% of 2 to 32 cores once backlogs have waited for 1 s. After 0.1 s, a single node uses 49 to 69% of 32 cores.

**Wrong guess:** that a window of 512 writes is enough. With 32 cores and a distant standby that is a tenth of a round trip, and the model used 42% of the cores.
A window now also lasts for as many transactions as are running.

## Runs

S1 with seed 3, which has 120,145 writes, on a 32-core AMD EPYC virtual machine. Each figure is one run. The two series had different hosts, and within a series the runs
followed each other. These runs were not checked, and they include the two small changes below.

| Series | Limit | Running pushes | Lists p99, s | Database CPU, s | Of that, pushes |
|---|---|---|---|---|---|
| 1 | None | 27 | 2.21, 2.07 | 54.3, 55.4 | 37.5, 38.1 |
| 1 | 1.25 times the undelayed transactions, plus 0.75 per node | 16 | 2.22, 1.28 | 51.8, 51.9 | 35.0, 35.1 |
| 1 | 1.1 times, plus 0.6 | 12 | 1.40 | 51.6 | 34.2 |
| 2 | 1.15 times, plus one per 0.4 s that the backlogs have waited | 15 | 0.93, 1.32 | 48.1, 50.6 | 33.2, 35.3 |
| 2 | The same, without merged fetches | 12 | 0.81 | 47.4 | 31.5 |
| 2 | **The undelayed transactions, plus one per 0.3 s** | 7 | 0.58 | 43.5 | 28.7 |

**Wrong guess:** that a factor above 1 is needed to fill the cores. The first windows of a storm are cold, and their 350 to 480 us per write became the
baseline, so the limit stayed where a write took 550 us. Without the factor it fell until a write took 230 us, and the throughput rose.

The term for the waiting time was not timed by itself. Nodes have unequal loads, and their baselines differed by up to 40%, so equal limits leave one queue longer.

| Other change | Gain by itself |
|---|---|
| Small fetches with one statement are merged for up to 30 ms, while the node has backlogs | The fetches' CPU in S1 was 3.7 to 4.4 s instead of 5.2 to 5.7 s. In S2 it was 6.5 s instead of 10.3 s. No gain in p99 is established |
| The record of a device's claims is a prepared statement | Other clients' CPU was 1.9 to 2.1 s instead of 2.7 to 2.9 s |
| `read_name_version` without aggregates; `get_table_versions` without `pg_prepared_statements` | 23 us instead of 36, and 22 instead of 44, in a warm session. That is about 0.2 ms per backlog |
| A node warms one more session per round | Not timed. Warming all at once had taken 3.1 of 8.4 s of the database's time in `peer_cold` |

## Roofline

In the best run above, of 43.5 s:

| Work | CPU, s | Per write, us |
|---|---|---|
| Pushes. By `pg_stat_user_functions`, the application's statements are 79% of that | 28.7 | 239 |
| Fetches | 3.7 | 31 |
| The standby, with its walsender | 3.2 | 27 |
| Decoding | 2.7 | 22 |
| The dispatcher, maintenance and the nodes' records | 1.9 | 16 |
| Barriers, the gate and the monitors | 1.8 | 15 |

So 8 cores allow about 23,000 writes a second, and S1 offers 20,000. Without any statement of Muster's in a push they would allow 27,000. A host that is 15% slower has no slack.

## Without declarations

S2 has about 34,000 transactions instead of 2,000, and its pushes take 66 to 72 s. The limit gains nothing there: a transaction is shorter than a time slice, so
its execution is rarely delayed, and 17 of 27 wait for their commit. By callgrind, each further transaction has 1.8 million instructions, as many as four writes. That profile is flat:
285 PL/pgSQL expressions are initialized again in each transaction, and about 15 small statements start an executor. Removing half of that would leave about 75 s for the database, and
by estimate a p99 of 4 s needs less than 70. The prototype, without any of those checks, had 0.9 to 3.5 s with the database to itself.

| Considered | Why not |
|---|---|
| Skip the check of names if the session has made it since the push arrived | It widens the race with a new object of the same name from milliseconds to the push's time in the queue |
| Compare the version of the code only at the end of a transaction | After each change of a function, one backlog per session would run twice |
| One savepoint for several writes | A release of a subtransaction is 2% of a write's instructions, and an error would repeat the others |

## The result

[Another page](release-benchmarks-0.4.0.md#development-builds-of-040) has the checked runs of bef79f15, all of which miss their targets. Before this limit, S1's p99 was 0.97, 2.32 and 2.08 s, with 47, 52 and 54 s of database CPU.
The best run above, 0.58 s, was not repeated: the host of the checked runs withheld 43 to 61 CPU seconds from each of S1's. The first limit was also lowered from 2 to 1.5 after that run, and that was not timed by itself.

- **A distant standby.** In four of five runs, connected devices recovered a stale or lost connection 2 to 10 s after the writers had stopped, within 0.3 s where that was printed. In one, two nodes logged that they were
  not following the change stream. The cause was not traced. The simulator's convergence probe and its proxy to the standby share a process, which may explain it.
- **Skew is not solved.** The dominant depot's backlogs still run one after another, at about 3,800 writes a second. Locking a hot row late was not built, and shorter transactions were not timed.
  By estimate they gain little: one write in 16 needs the hottest row, and a transaction that ends there holds it for about 3 ms, which allows 5,200 writes a second. With a standby 20 ms away that would be 700.
- **New sessions escape the limit.** After a failover, a session reads the catalogs for longer than the timeout of 100 ms, so all of them start.
- **`peer_push`** had 38,100 writes a second in one run, against 45,600 to 49,600 in earlier runs of 0.3.0. The run lasts 1.3 s, so the limit's first windows may be the cause. That was not tested.
- Not run: S4, and a storm of another application. No other example has triggers.
