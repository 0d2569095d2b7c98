# Full backlogs with a failover, the fault matrix, and a CPU quota

A model ran all of these. *Quiet* is an idle 32-core AMD EPYC virtual machine. *Shared* is up to 8 cores of a machine with a load average of 70 to 190. Each row is one run.

## 500 writes on every device, and a failover

`storm_overload_failover.toml`, quiet, with 5 cores for the nodes, 8 for the three database servers and 19 for the devices. 1,200 devices push 600,000 writes beside 1,200 connected ones, and the primary is killed after 10 s.

| Build | Unsettled; violations | Lists p50 / p99 / max, s | Freshness p99 / max, s | The maximum without the failover, s | CPU of nodes, database, devices, s |
|---|---|---|---|---|---|
| Before the merging below; seed 4, 3 million rows | 0; 0 | 22.9 / 33.2 / 36.0 | 9.5 / 15.3 | 14.3 | 119, 282, 634 |
| With it; seed 5, 1.5 million rows | 0; 0 | 20.4 / 33.8 / 35.8 | 11.2 / 17.6 | 17.6 | 122, 264, 624 |

So no sampled change took 30 s. The checker compared 5 and 7% of the results with SQL, and every verdict. The largest node had 1.9 GB. This is a sixth of T5's devices, and T5 was not run again.

**Why an earlier run of this size had no output after 230 s: the simulator.** The first run took 327 s: 56 for the seed, 20 for the first sync, 57 for the outage, 67 for the storm and 120 for the check. The earlier one's output went through `tail`.

**What stands in the way of more devices.** A device with 500 pending writes spends up to about 100 ms on each checkpoint, and stores one a second while its backlog waits. By a profile, two thirds are `Display::refresh`.
That is a tenth of a tablet's core, but 600 such devices saturated 4 shared cores: 500 did not settle by the deadline. The primary, on 2 cores, decided 2,800 writes a second until the end, and would have needed 110 s of the 80.

## `peer_push`

Quiet, with a temporary switch for each change, in alternating runs of seeds 1 to 3. Two machines of one type.

| Build | Writes a second | The database's CPU, s |
|---|---|---|
| 0.4.0 | 37,730; 37,305; 31,629 | 4.22; 4.30; 5.17 |
| Before | 25,168; 30,902; 32,272 | 6.20; 5.02; 4.97 |
| No division into pushes of 128 | 35,967; 34,214; 36,158 | 4.07; 4.28; 4.26 |
| No checkpoints during a backlog | 26,724; 28,886; 29,841 | 6.04; 5.55; 5.38 |
| Neither | 37,520; 29,500; 39,989 | 3.82; 5.21; 3.85 |
| Second machine: 0.4.0. Seed 1 reached a timeout in its check | 38,581; 38,141 | 4.07; 4.02 |
| Without merging | 18,872; 26,527; 26,892 | 8.60; 5.93; 6.01 |
| **With merging** | 33,820; 32,719; 35,210 | 4.60; 4.66; 4.42 |

The division is the cause. Removing it would cost the longest backlogs [a fifth of their time](storm-pipeline.md#the-longest-backlogs) on an idle primary, and a device cannot know whether the primary is busy. The node does, so its queue merges
the pushes that wait together. In the storm above, a transaction had 122 writes before the failover, and 440 with merging.

**It is still 12% slower than 0.4.0,** by the medians. The checkpoints during a backlog cost the devices about 0.7 s and the node 0.2 s, and a first push that has begun is not merged. Neither was isolated with merging on.

## Borrowed connections

They stay, for one measured gain. Shared, 3 nodes, a standby 200 ms away, and 600 devices with 20 writes each:

| | From the first commit to the last, s | Most commits in a second |
|---|---|---|
| With borrowing | 4.99; 5.14; 5.01 | 176; 173; 152 |
| Without, in alternating runs | 5.66; 6.54; 6.61 | 114; 109; 103 |

The gain begins after 3 s, and this distance is unusual. At 100 ms, one quiet storm with them had a p99 of 1.9 s and one without 4.1 s, but on different machines, builds and data. Their partners reached the timeout of the script, so that pair proves nothing.

## The fault matrix

All 73 workloads of `workloads/faults`, shared, three at a time, before the merging: no violation and no unsettled device.

- The faults of a partition now hit one with devices. The hang disturbed 38 of 40 devices and delayed lists by 11.9 s, the overflow 40 by 9.6 s, and the panic 9.
- **Wrong guess:** that every fault of the primary or the relay disturbs a device. Four runs failed only by that new rule: two failovers, the loss of a relay without devices, and a panic of the set tracker each cost under 1 s. Such faults cannot miss the devices, so they are exempt.

## Under a CPU quota

Shared, with all processes on the stated cores. These runs had the merging.

| Workload | Cores | Outcome | CPU of devices, database, node in the first 40 s |
|---|---|---|---|
| `overload.toml` | 2 | 9 of 130 settled by the deadline of 46 s | 57, 14, 3 s |
| The same with a deadline of 600 s | 3 | All, after 64 s | 88, 14, 5 s |
| The same | 2 for the devices, 1 for the rest | All, after 40 s | 74, 17, 6 s |
| `late_verdicts.toml` | 2 | All, after 41 s. Three reports of [one ghost, wrongly](bugs/checker-reports-kept-row-with-confirmed-copy.md) | |
| The same | 1 | None by the deadline of 42 s, although the database had decided every write at 35 s | 22, 13, 3 s |
| `storm_faults.toml` with a quarter of its devices | 6 | Passed. Lists took at most 2.8 s | |

So the missed deadlines are the simulated devices' CPU: 130 processes that apply checkpoints share the cores with one push session. No run stalled. The checks of the three runs of `overload.toml` and of the one on one core were stopped before their end, so their results are unverified.

## The freshness maxima

The metric charged two things to a commit that are not its delay, and no longer does.

| Cause | Seen in |
|---|---|
| A list that was opened later showed the row's change for the first time | `boards.toml` with many query changes: 396 of 849 samples. The median fell from 11.7 s to 2.1 and 2.5 s. The maximum stays at 25 s: uplinks stall for 18 s there, and a list that opens without a connection still counts |
| No list showed the commit, and the row's next change counted | Empty nodes, one dominant depot, many query changes and a wiped node: 24.0 s, where the longest real delay was 4.4 s. 100 full backlogs, a failover and a relay paused for 20 s: 38.6 s, and 27.1 s |

The second row has smaller forms of the runs with maxima of 23 and 99 s. Those runs and the one with 17 s kept no logs, so their cause is not proven. The partitions of 20 s had 5.7 s in the matrix, and 7.9 s on 2 cores.

**One real maximum is above 30 s:** 32 s in `late_verdicts.toml` on 2 cores, of which the lock is 8 s. On that device, several lists were absent from every checkpoint for 22 s. Another stored no checkpoint for 20 s, until it had all its verdicts. Neither was traced further.
