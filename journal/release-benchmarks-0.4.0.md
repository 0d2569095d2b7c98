# The benchmarks of release 0.4.0

Each series ran on a fresh 32-core AMD EPYC virtual machine that ran nothing else, with PostgreSQL 15 and the `release` profile. Two versions ran alternately, the older one first.
[The manual](../docs/performance.md) has the commands. "Withheld" is the CPU time for which the machine waited for its host, over all workloads of one round. Times are invalid if the
devices use over 70% of their cores. Unless stated, a run exited with 0 and had 0 violations.

## A series without figures

0.3.0 (677f648b) and ea1082bc ran the three `peer_*` workloads three times each. All 18 runs exited with 0. My script for printing their reports failed, because I had not tried it on a
real report, so their figures are lost. That cost 19 minutes.

## The peer workloads against 0.3.0

0.4.0 is 3a69618b. Withheld: 6, 15 and 10 s for 0.3.0; 38, 19 and 121 s for 0.4.0, whose rounds were three times as long, as they included the storms below.

| Workload | Figure | 0.3.0 | 0.4.0 |
|---|---|---|---|
| `peer_cold` | p50, ms | 1305, 764, 828 | 802, 734, 965 |
| | p99, ms | 1947, 1139, 1200 | 1349, 1081, 1433 |
| | Node CPU per device, ms | 4.61, 3.13, 3.31 | 3.32, 3.07, 3.69 |
| | Database CPU, s | 5.28, 3.67, 3.90 | 3.75, 3.14, 4.17 |
| | Node memory, MB | 271, 272, 273 | 273, 278, 279 |
| | Devices' cores, % | 77, 54, 55 | 63, 60, 59 |
| `peer_reconnect` | p50, ms | 197, 207, 185 | 167, 195, 201 |
| | p99, ms | 326, 310, 285 | 279, 271, 339 |
| | Node CPU per device, ms | 0.98, 0.93, 0.92 | 0.95, 0.89, 1.10 |
| | Database CPU, s | 0.20, 0.15, 0.20 | 0.16, 0.15, 0.10 |
| | Node memory, MB | 282, 280, 278 | 287, 291, 290 |
| | Devices' cores, % | 71, 55, 70 | 61, 66, 58 |
| `peer_push` | Mutations/s | 38708, 44285, 43940 | 35860, 34133, 32799 |
| | p50, ms | 862, 678, 720 | 876, 900, 911 |
| | p99, ms | 1292, 1127, 1137 | 1389, 1463, 1523 |
| | Node CPU per device, ms | 19.5, 16.2, 16.3 | 14.1, 14.1, 18.4 |
| | Database CPU, s | 4.46, 3.77, 3.84 | 4.57, 4.75, 5.07 |
| | Node memory, MB | 125, 123, 120 | 127, 122, 127 |
| | Devices' cores, % | 9, 9, 9 | 7, 7, 8 |

A single run had suggested a loss in `peer_reconnect`, 1.04 against 0.86 ms. These runs do not show one. The node's memory is 2 to 4% larger.

### The loss in `peer_push`

The ranges do not overlap, and the median is 22% lower. The database used 81 to 86% of its 4 cores in both versions, so it is the limit, and its CPU per write rose from 77 to 95 us.

**Wrong guess:** that the first windows of [the limit on concurrent pushes](push-concurrency.md) cause the loss. That would leave the database's cores idle, and they are as busy as before.

By reading, the cost is in `muster.apply_push`, which replaced `apply_pushes`. A call and its transaction now serve one device, and its loop evaluates more JSON conditions for each write: the mutation's state,
its basis and its doubts. Each call also checks the versions of the schema, and a new session computes each mutation's state. This was not profiled. The next series had a smaller cost, of 79 to 98 us per write.

## The peer workloads against the baseline

[The baseline](baseline.md) is f779877, and 0.4.0 is 2e8db902. Withheld: 2, 0 and 1 s; 2, 10 and 2 s. The baseline's times exclude the SDK's backoff.

| Workload | Figure | Baseline | 0.4.0 |
|---|---|---|---|
| `peer_cold` | p50, ms | 1866, 1245, 1529 | 737, 775, 702 |
| | p99, ms | 2967, 1819, 2237 | 1119, 1108, 1109 |
| | Node CPU per device, ms | 6.26, 4.39, 5.51 | 3.14, 3.01, 3.09 |
| | Database CPU, s | 3.85, 2.53, 3.35 | 3.29, 3.31, 3.49 |
| | Node memory, MB | 254, 257, 251 | 283, 277, 283 |
| | Devices' cores, % | 52, 36, 35 | 58, 58, 58 |
| `peer_reconnect` | p50, ms | 448, 398, 488 | 182, 171, 166 |
| | p99, ms | 561, 556, 576 | 264, 287, 288 |
| | Node CPU per device, ms | 1.82, 1.90, 1.82 | 0.87, 0.90, 0.90 |
| | Database CPU, s | 0.02, 0.05, 0.05 | 0.12, 0.17, 0.15 |
| | Node memory, MB | 251, 248, 255 | 292, 291, 289 |
| | Devices' cores, % | 40, 36, 34 | 68, 62, 64 |
| `peer_push` | Mutations/s | 42770, 37452, 41041 | 40957, 34141, 38287 |
| | p50, ms | 1078, 1270, 1107 | 756, 888, 796 |
| | p99, ms | 1168, 1335, 1217 | 1220, 1464, 1304 |
| | Node CPU per device, ms | 12.9, 14.3, 13.6 | 14.6, 15.9, 14.2 |
| | Database CPU, s | 3.54, 4.09, 3.67 | 3.97, 4.88, 4.26 |
| | Node memory, MB | 88, 97, 86 | 126, 127, 125 |
| | Devices' cores, % | 6, 8, 8 | 8, 8, 8 |

New devices and reconnects take about half the time and node CPU. `peer_push` is 7% slower by the medians, with overlapping ranges, and the node needs more memory in all three.

**The baseline cannot run S1.** In one attempt, 66 of its 4,000 devices had ended their first sync after 167 s. The machine then had less than 15 of its 128 GB available, and my script stopped the run.
That version holds large sets in memory, which is the probable cause. It has no `dataset.seed`, so the attempt omitted that key.

## S1 against 0.3.0

0.4.0 is bc41b3f2, with the seeds 1, 2 and 3. Every device settled.

| Figure | 0.3.0 | 0.4.0 |
|---|---|---|
| Withheld, s | 289, 238, 89 | 560, 69, 2 |
| Lists p50, ms | 3972, 3628, 2572 | 4987, 957, 455 |
| Lists p99, ms | 13701, 16873, 11484 | 8568, 2533, 770 |
| Lists maximum, ms | 15155, 18705, 12884 | 9370, 2977, 948 |
| All queries p99, ms | 14131, 17158, 12104 | 9105, 2800, 1609 |
| Freshness p99, ms | 1613, 2779, 1784 | 3643, 961, 365 |
| Mutations/s | 7338, 5703, 8745 | 8549, 14323, 17520 |
| Node CPU per device, ms | 35.8, 39.8, 35.1 | 27.5, 21.4, 20.0 |
| Database CPU, s | 91.1, 103.8, 112.5 | 101.5, 53.9, 46.2 |
| The largest node, MB | 2436, 2558, 2524 | 2554, 2603, 2736 |
| Connections that recovered | 0, 0, 90 | 167, 0, 0 |
| Devices' cores, % | 81, 82, 59 | 48, 63, 58 |

## S1 on 3 and on 12 nodes

The host had disturbed the series above, and 12 nodes had no comparison on the same machine. So one build of 0a68bf88 ran both alternately, with the seeds 1, 2 and 3. These runs do not replace
those above: the worst of all six decides S1, which is missed.

| Figure | 12 nodes | 3 nodes |
|---|---|---|
| Withheld, s | 26, 4, 3 | 5, 2, 1 |
| Lists p50, ms | 2118, 912, 635 | 508, 339, 335 |
| Lists p99, ms | 6477, 3058, 2267 | 952, 652, 625 |
| Lists maximum, ms | 6764, 3324, 2538 | 1270, 886, 741 |
| All queries p99, ms | 6708, 3273, 2573 | 1835, 1412, 1413 |
| Freshness p99, ms | 2913, 1600, 1622 | 209, 147, 271 |
| Mutations/s | 11077, 14326, 16658 | 17803, 17549, 17960 |
| Node CPU per device, ms | 35.4, 30.5, 28.6 | 20.2, 19.3, 19.5 |
| Database CPU, s | 70.7, 55.7, 51.1 | 47.2, 42.6, 43.5 |
| The largest node, MB | 998, 1064, 1125 | 2517, 2564, 2757 |
| Devices' cores, % | 71, 66, 61 | 59, 55, 56 |

S5 allows 1.3 times the p99 and the database's CPU. The p99 is 6.8, 4.7 and 3.6 times as long, and the CPU 1.50, 1.31 and 1.18 times as much, so it is missed.

## The plots

`muster-sim plot --key lists_settle_ms` drew them. Only the `curve` of each report was kept from these machines, in whole milliseconds. The plot of T1 has the whole report of
[its first run](scale-0.4.0.md#t1).

![Percentiles of the lists in S1, for the worst run of each series](images/one-machine.svg)

![Percentiles of the lists with 12 nodes, a killed node and a killed primary](images/one-machine-cases.svg)

![Percentiles of the settle time in peer_push, for three runs of each version](images/peer-push.svg)

| Plot | Line | Curve |
|---|---|---|
| `peer-push.svg` | 0.3.0, run 1 | 198 360 601 862 1007 1075 1149 1220 1270 1287 1288 1292 1292 1292 1292 1292 |
| `peer-push.svg` | 0.3.0, run 2 | 222 295 472 678 895 944 991 1048 1122 1125 1125 1127 1129 1129 1129 1129 |
| `peer-push.svg` | 0.3.0, run 3 | 128 334 466 720 848 949 1028 1058 1109 1123 1136 1137 1138 1138 1138 1138 |
| `peer-push.svg` | 0.4.0, run 1 | 131 290 556 876 1091 1130 1263 1333 1359 1380 1386 1389 1394 1394 1394 1394 |
| `peer-push.svg` | 0.4.0, run 2 | 145 302 593 900 1090 1245 1318 1395 1441 1452 1454 1463 1465 1465 1465 1465 |
| `peer-push.svg` | 0.4.0, run 3 | 179 323 622 911 1135 1303 1428 1437 1495 1504 1512 1523 1524 1524 1524 1524 |
| `one-machine-cases.svg` | 12 nodes | 314 465 863 2118 3093 4184 4881 5307 5820 6157 6287 6477 6619 6664 6747 6764 |
| `one-machine-cases.svg` | Node killed | 249 351 608 1022 1388 1935 2148 2223 2323 2367 2395 2470 2542 2590 2672 2708 |
| `one-machine-cases.svg` | Primary killed | 251 331 486 1556 3685 4049 4523 4952 5236 5319 5353 5393 5446 5587 5609 5804 |
| `one-machine.svg` | 0.3.0, seed 2 | 345 610 1281 3628 7053 9256 11669 12798 14536 15347 15874 16873 17427 17632 17743 18705 |
| `one-machine.svg` | 0.4.0, seed 1 | 309 659 1412 4987 6909 7402 7926 8064 8275 8375 8456 8568 8922 9019 9137 9370 |
| `one-machine.svg` | 0.4.0 on the quieter host, seed 1 | 235 291 343 508 606 658 720 760 825 871 903 952 1003 1061 1072 1270 |

## Not run

- **S4.** `storm_minute.toml` [did not finish its check](fleet-size.md) in two earlier attempts. A run on these machines is limited to 15 minutes, and on one machine the simulator prints its figures only after the check.
- **5,000 re-executed queries beside S1.** No application of the simulator has such a query, and the checker cannot judge one.
- Empty nodes, a distant standby, undeclared transactions and skew were not repeated, and `storm_deliveries.toml` was not timed.

## Failures and 12 nodes

S1 on 3a69618b, with the seeds 1, 2 and 3, in the rounds above. The third round's host withheld the most. The killed process stayed down for 5 s.

| Figure | 12 nodes | The relaying node is killed at 3 s | The primary is killed at 3 s |
|---|---|---|---|
| Lists p50, ms | 1514, 601, 1157 | 519, 473, 1022 | 909, 654, 1556 |
| Lists p99, ms | 5051, 1600, 3838 | 1547, 1285, 2470 | 5028, 4286, 5393 |
| Lists maximum, ms | 5439, 2012, 4258 | 1777, 1458, 2708 | 6336, 4658, 5804 |
| Devices that recovered | | 1031, 1035, 936 | |
| Their p50, ms | | 905, 789, 1112 | |
| Their p99, ms | | 1173, 906, 1232 | |
| Freshness p99, ms | 2400, 695, 2244 | 1117, 814, 1982 | 2725, 2511, 3615 |
| Mutations/s | 12768, 16505, 14836 | 17751, 17451, 15031 | 11461, 11705, 10802 |
| Node CPU per device, ms | 30.5, 27.5, 30.6 | 20.6, 19.8, 23.2 | 19.6, 19.4, 21.0 |
| Database CPU, s | 58.6, 48.7, 56.0 | 53.4, 48.3, 61.5 | 65.6, 64.1, 70.5 |
| The largest node, MB | 1080, 1128, 1009 | 2920, 2543, 2592 | 2486, 2571, 2588 |
| Devices' cores, % | 62, 58, 66 | 47, 45, 54 | 54, 51, 56 |

The devices' share is a mean over 9 to 11 s, which includes seconds without arrivals. [An earlier failover](failure-at-peak.md#a-failover) took 10.1 s, in one run of another build, so the cause of the
difference is unknown. S1 with 3 nodes did not run in this series, so the verdict is from [later runs](#s1-on-3-and-on-12-nodes) of 12 nodes.

## The verdicts on 0.4.0

The required figures are those of that release. S1 missed its 1 s: only the four runs from which the host withheld almost no CPU met it, because [the database is the limit](push-concurrency.md#roofline)
and has little slack. A new device missed 1.5 ms and 180 kB. The kills and the `peer_*` workloads ran before the last bug fixes.

Each case changes S1, and ran on such a machine. Times are at p99, and three values are the seeds 1, 2 and 3.

| Case | Required | Lists | Freshness | Verdict |
|---|---|---|---|---|
| The relaying node is killed at 3 s: the devices that it held | 1.5 s | 1.17, 0.91, 1.23 s | | met |
| The same runs: the reconnecting devices | | 1.55, 1.29, 2.47 s | 1.12, 0.81, 1.98 s | |
| The primary is killed at 3 s, and Patroni promotes one of two standbys | 7.5 s at full size | 5.03, 4.29, 5.39 s | 2.73, 2.51, 3.62 s | not judged at this size |
| `server.nodes=12`, on the same 9 cores | 1.3 times S1 | 6.48, 3.06, 2.27 s | 2.91, 1.60, 1.62 s | missed: 3.6 to 6.8 times |
| `server.views=cold`: every node restarts empty first † | 2 s | 6.6, 6.5, 6.7 s | 3.6, 4.1, 3.7 s | missed |
| `server.standby_round_trip_ms=20` † | 1.2 s | 2.59, 1.43, 1.29 s | | missed |
| `server.ignores_shared_transactions=true`; one run † | 4 s | 8.6 s | | missed |

† An earlier development build of 0.4.0. The simulated devices used 72 to 75% of their cores after the restart, and 71% in the first run with 12 nodes.

Skewed traffic **misses** its target of half the throughput of even traffic. `storm_skewed.toml` with `--devices-per-process 40` applied 11,300 writes/s against 29,200,
or 39%, in one run each of a development build.

### Against Zero

Zero [ran alternately with 0.1.0](#version-010-against-zero), and not beside 0.4.0. So these ratios to the medians of [the first series](#the-peer-workloads-against-030) are approximate.

| Workload | Figure | Zero | 0.4.0 is better by |
|---|---|---|---|
| `peer_cold` | Server CPU per device | 85 ms (82 to 92) | 26x |
| | Server memory | 7.2 GiB | 28x |
| | Settled, p99 | 22.0 s (21.5 to 23.8) | 16x |
| `peer_reconnect` | Server CPU per device | 97 ms (95 to 97) | 100x |
| | Settled, p99 | 25.3 s (23.9 to 26.1) | 90x |
| `peer_push`, with 10 devices, Zero's best case | Mutations/s | 775 (712 to 843) | 44x |

### At full size

These figures are from **separate machines**, and from development builds of 0.4.0. They were not repeated on the release.

```sh
muster-sim machine workloads/storm_full.toml --plan workloads/plans/full.toml --hosts $HOSTS --index $INDEX \
  --set dataset.seed=6 --set seed=1 --set check.convergence_timeout_s=30
```

In T1, 20,116 of 40,000 devices reconnect within 60 s with 1.2 million pending writes, to 303 million rows on four shards. Each column is one run
of a successive build.

| Seed | 1 | 2 | 3 | Required |
|---|---|---|---|---|
| Lists, p50 | 0.38 s | 0.33 s | 0.33 s | |
| Lists, p99 | **0.90 s** | 0.65 s | 0.64 s | 0.75 s |
| All queries, p99 | 1.47 s | 1.40 s | 1.37 s | 1.5 s |
| Freshness, p99 | **337 ms** | 177 ms | 186 ms | 250 ms |

![Percentiles of the lists, all queries and freshness in the worst run of T1](images/separate-machines.svg)

The worst run decides, so T1 is **missed**. In the first, one primary lost over a core to its host; the other three shards had 0.69 to 0.77 s. Two round trips take 175 ms,
the nodes use 24 to 25 ms of CPU per device, and the primaries are about 40% busy. The tail has the longest backlogs, and the devices whose old lists the node no longer knows.

**A fourth run never reached its storm.** In its first sync a node lost its stream under load, and 8 devices then kept some lists `loading` for nine minutes, although they were connected. That
breaks P4, and [its probable cause is a bug in the device's `Hello`](scale-0.4.0.md#lists-that-stayed-loading), which is fixed. The run has not been repeated.

| | Case | Required | Result | Verdict |
|---|---|---|---|---|
| T11 | Throughput on 2, 4 and 8 shards, each with a saturated one-core node, against the 5,017 writes/s of one; two runs each | 85% of linear on 8 | 82 and 77%; 88 and 99%; 76 and 70% | missed |
| T12 | One shard of T1 after a silent outage, at 150 ms, 1 Mbit/s and 2% real packet loss; one run | lists 3 s | 2.31 s | met |
| T14 | 20,000 devices reconnect to one shard of 40 million rows, with an 8-core primary; two runs | lists 2 s | 14.1 and 12.3 s | missed |
| T5, T13 | T1 with 500 writes on every device; with uneven arrivals and bulk transactions | 100 s; lists 1.2 s | | not run |
| T17 | A key of 15 million rows moves during T1 | a pause of 2 s | Only [a tenth of that size](../docs/shards.md#moving-a-key) has been run | not run |

- **T11** ends with its slowest shard, and the machines differ. The eight shards of one run took 17 to 31 s, and a second run of a single shard had
  half of the first's throughput. A node's CPU per device was 9.5 ms on one shard and 9.6 ms on eight.
- In **T14** the primary applies 16,300 to 17,300 writes/s of the 19,500 that arrive, and is 78 to 86% busy. More than half of the pushes in progress wait for their commit.
  One run with `shard_connection_count = 200` kept it 89% busy, and took 5.0 s.

These runs had PostgreSQL 18, one standby per shard and the `release` profile, on AMD EPYC virtual machines. Primaries have 8 cores, with huge pages except in T11. In T1 each of the
eight nodes has 3 cores and `view_memory_mb = 7000`. T11, T12 and T14 use `shard_scaling.toml`, `storm_shard_radio.toml` and `storm_sustained.toml`, with the plans
`shard_scaling.toml`, `shard.toml` and `sustained.toml`. The network is a user-space tunnel with 1,500-byte packets and a round trip of 1 to 3 ms, which uses
about half a core of a busy server. The machines' speed varies by up to a factor of two. [The journal](scale-0.4.0.md) has every run.

### Ten times the size

```sh
python3 testing/capacity_model.py    # --help lists the inputs of another storm
```

This queueing model has the costs of T1's first run. Nothing above 40,000 devices has been run, so the rows of T16 are predictions.

| Case | Predicted lists, p99 | Measured |
|---|---|---|
| T1 | 0.66 s | 0.90 s in that run; then 0.65 and 0.64 s |
| T12 | 2.33 s | 2.31 s |
| T14 | 11.6 s | 14.1 and 12.3 s |
| T11 on 1 and 8 shards, as writes/s | 5,900; 48,300 | 5,017 and 2,421; 30,337 and 27,996 |
| T16: 400,000 devices, of which half reconnect in 60 s, on 4, 16, 20 and 40 shards | 219 s; 11 s; 0.88 s; 0.66 s | |

It is within 20% except for T11 and T1's first run, because it does not model a host that takes a machine's cores away. **The first limit at 400,000 devices is
the primaries' CPU.** An 8-core primary applies about 280 backlogs a second, so the fleet needs at least 20 shards if some are as slow as the slowest measured one.
Nodes then need about 570 GB of memory in all. Every node polls every shard, which with 40 shards costs each primary 78 connections and 0.2 cores.

## Earlier figures

### Development builds of 0.4.0

S1 on bef79f15, alternately with 0.3.0:

| | 0.3.0 | 0.4.0 (bef79f15) |
|---|---|---|
| Lists settled, p50 | 1.68, 2.76, 1.89 s | 0.73, 0.67, 0.55 s |
| Lists settled, p99 | 10.7, 13.0, 10.3 s | **1.62, 1.08**, 0.87 s |
| Freshness, p99 | 1.81, 2.24, 1.95 s | 0.51, 0.45, 0.47 s |
| Node CPU per device | 31, 33, 36 ms | 20, 19, 19 ms |
| Database CPU | 82, 89, 114 s | 49, 47, 46 s |

The host withheld 41 to 247 s from each run, and two runs of 0.3.0 were invalid. The figures above for a distant standby, for undeclared transactions and for skew are from that commit too, and those for
[empty nodes](failure-at-peak.md#empty-nodes) from 4a17913d. [Another page](scale-0.4.0.md) has the runs on separate machines. The peer workloads ran once each:

| Workload | Figure | 0.3.0 | 0.4.0 |
|---|---|---|---|
| `peer_cold` | Server CPU and memory per device; p99 | 3.5 ms; 272 kB; 1.35 s | 3.3 ms; 283 kB; 1.29 s |
| `peer_reconnect` | Server CPU per device; p99 | 0.86 ms; 0.29 s, with the clients above 70% CPU | 1.04 ms; 0.37 s |
| `peer_push` | Mutations/s | No result within 100 s | 38,100 |

[The figures of 0.2.0 and 0.3.0](full-scale.md#figures-that-040-has-not-repeated) have the cases that 0.4.0 has not repeated.

### Version 0.1.0 against Zero

Zero 1.11.3 and version 0.1.0 of Muster (`dist` profile) ran alternately, three times each, on one 32-core AMD EPYC virtual machine. The
server had 4 cores, PostgreSQL 4 and the clients 14, with other work on the remaining 10. Zero had PostgreSQL 17, no TLS, no standby, and a
protocol-level client with its store in memory. Muster had PostgreSQL 15, TLS, a synchronous standby and SQLite stores. Every result was compared
with SQL. A cell is the median and the range.

| Workload | Figure | Muster | Zero | Ratio |
|---|---|---|---|---|
| `peer_cold`: 1,000 new devices at once | Server CPU per device | 2.6 ms (2.6 to 2.8) | 85 ms (82 to 92) | 32x |
| | p99 | 1.29 s (1.19 to 1.41) | 22.0 s (21.5 to 23.8) | 17x |
| | Server memory | 0.27 GB | 7.2 GiB | |
| `peer_reconnect`: 1,000 devices reconnect at once | Server CPU per device | 0.66 ms (0.64 to 0.70) | 97 ms (95 to 97) | 147x |
| | p99 | 0.32 s (0.32 to 0.35) | 25.3 s (23.9 to 26.1) | 78x |
| `peer_push`: 500 writes per device, with 100 devices for Muster and 10, its best case, for Zero | Mutations/s | 51,200 (48,500 to 52,800) | 775 (712 to 843) | 66x |
