# The benchmarks of release 0.5.0

**No target is met.** S1 is about where 0.4.0 was, S8 settles where it did not, and `peer_push` is slower.

## Method

0.4.0 (c9691df8) and 0.5.0 (**8b157de7**) ran alternately in three rounds, the older one first, on a fresh 32-core AMD EPYC virtual machine that ran nothing else, with PostgreSQL 15 and the `release` profile.
The round's number is the seed. [The manual](../docs/performance.md) has the commands. [The runs at full size](storm-time-0.5.0.md) are of 479790f9.

The release differs from 8b157de7 by its last bug fixes, and by two changes that bear on these figures. Neither was timed on this machine.

- Both measured commits omit target checks that [39142fc4 restored](cost-per-write.md#the-omitted-checks-were-removed), because the omission rejected a valid write. The checks cost a Wicklow write 8 to 9% more CPU, on a primary without slack.
- In 8b157de7 pushes borrow read connections for commits of 10 ms or more. 5e77eff5 [raised that to 60 ms](push-admission.md#wrong-guesses), because the further sessions had slowed S5.

| CPU time that the host withheld from a whole round; the round's length | 1 | 2 | 3 |
|---|---|---|---|
| 0.4.0 | 12 s; 178 s | 12 s; 157 s | 32 s; 165 s |
| 0.5.0 | 58 s; 640 s | 81 s; 594 s | 38 s; 633 s |

## Targets

A figure is the lists' p99 of the worst run, unless it says otherwise. The database's 8 cores have 48 CPU seconds in S1's six seconds of arrivals.

| | Required | Measured | Runs | Verdict | What stands in the way, and the measurement |
|---|---|---|---|---|---|
| S1 | 0.6 s | 0.85 s | 3 | missed | The database has no slack: it uses 45 to 47 s. A write costs [1.4 to 1.55 times its bare statements](cost-per-write.md#what-remains), in a flat profile |
| S2 | 3 s | 8.7 s | 1 | missed | The database uses 101 s and the nodes 64 s, because [each write with an undeclared trigger needs a transaction](transaction-costs.md#what-stands-in-the-way) |
| S3 | 1 s | 2.0 s | 1 | missed | The database uses 51 s, so there is a queue. With a sixth fewer writes, [one run took 0.81 s](push-admission.md#runs) |
| S5 | 1.3 times S1 | 5.1, 2.2 and 5.8 times | 3 | missed | The database uses 51 to 62 s, and the nodes 53 to 58 s of the 54 that their cores have. [More nodes have more sessions and fetches](push-admission.md#what-remains), and no limit covers the shard |
| S6, empty nodes | 2 s | 6.5 s, with invalid timing | 1 | missed | The database uses 74 s and the nodes 65 s. [The bare reads alone add about 14 s](hydration.md#what-stands-in-the-way) to a full primary |
| S6, killed node | 1.2 s | 1.28 s | 1 | missed | The database uses 60 s. The run was not profiled |
| S7 | 60% | 45% | 1 | missed | The largest depot's backlogs [run one after another under their hot rows' locks](transaction-costs.md#hot-rows) |
| S8 | 1.5 times S1 | 3.0, 1.2 and 2.2 times | 3 | missed | The database uses 57, 47 and 52 s, and the p99 follows the excess. In a replay, a write costs [7% more without the annotations](cost-per-write.md#changes) |
| T1 | 0.7 s | 2.2 s | 2 | missed | [A slow node keeps its devices](storm-time-0.5.0.md#t1-after-the-work-on-speed). In each run one lost over half of its time to its host, and its shard had all of the slowest 1%. The three least disturbed shards had 0.52 to 0.58 s |
| T5 | The last device in 100 s | 173 s, with 9 violations, so invalid | 1 | missed | [The primary applies 19,100 writes/s of 41,900](storm-time-0.5.0.md#t5-and-t4-after-the-work-on-speed), and the device hosts were saturated |
| T14 | 2 s | 30 s | 2 | missed | [The primary needs 0.39 to 0.45 ms per write](storm-time-0.5.0.md#t14-after-the-work-on-speed), and a queue forms above about 0.31 |
| `peer_push` | 0.3.0's 38,700 writes/s or more | 25,200 | 3 | missed | [The database's CPU per write](#the-loss-in-peer_push) |

## Every run

Each exited with 0, had 0 violations, and settled every device. Times are in ms. The database's CPU includes the standby's.

| Case | Version | Seed | Lists p50 | Lists p99 | All p99 | Freshness p99 | Nodes' CPU, s | Database's CPU, s | Devices' CPU, s | Writes/s | Node ms per device | Node kB per device |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| S1 | 0.4.0 | 1 | 992 | 2449 | 2514 | 1352 | 36.84 | 48.19 | 74.21 | 15869 | 18.42 | 1935 |
| S1 | 0.4.0 | 2 | 324 | 584 | 1358 | 193 | 37.2 | 41.34 | 70.78 | 17614 | 18.6 | 1792 |
| S1 | 0.4.0 | 3 | 658 | 1099 | 1917 | 672 | 40.17 | 48.65 | 80.15 | 16713 | 20.09 | 1939 |
| S1 | 0.5.0 | 1 | 435 | 846 | 1421 | 139 | 35.88 | 46.74 | 71.48 | 18477 | 17.94 | 1737 |
| S1 | 0.5.0 | 2 | 365 | 724 | 1455 | 164 | 35.98 | 45.32 | 73.73 | 17609 | 17.99 | 1776 |
| S1 | 0.5.0 | 3 | 445 | 766 | 1426 | 391 | 36.85 | 46.26 | 75.23 | 18092 | 18.43 | 1783 |
| S2 | 0.5.0 | 1 | 3369 | 8722 | 8763 | 2455 | 64.01 | 101 | 132 | 8139 | 32.0 | 1791 |
| S3 | 0.5.0 | 1 | 797 | 1998 | 2192 | 915 | 36.81 | 50.67 | 78.2 | 15760 | 18.4 | 1806 |
| S5 | 0.5.0 | 1 | 1667 | 4318 | 4837 | 2542 | 57.1 | 61.54 | 98.58 | 12954 | 28.55 | 2325 |
| S5 | 0.5.0 | 2 | 548 | 1562 | 2488 | 542 | 53.1 | 50.5 | 82.3 | 16905 | 26.55 | 2312 |
| S5 | 0.5.0 | 3 | 794 | 4415 | 4820 | 1515 | 58.44 | 56.75 | 94.42 | 13883 | 29.22 | 2377 |
| S6, empty nodes† | 0.5.0 | 2 | 3691 | 6523 | 7826 | 3252 | 64.87 | 73.83 | 133 | 10666 | 32.43 | 855 |
| S6, killed node‡ | 0.5.0 | 2 | 1043 | 2701 | 2835 | 1302 | 44.28 | 60.14 | 94.41 | 13903 | 22.14 | 1821 |
| S7, skewed | 0.5.0 | 3 | 7204 | 29751 | 29754 | 6363 | 70.8 | 111 | 172 | 9369 | 118 | 3264 |
| S7, even | 0.5.0 | 3 | 7343 | 12495 | 12790 | 7121 | 56.79 | 102 | 151 | 20739 | 94.65 | 3456 |
| S8 | 0.5.0 | 1 | 846 | 2526 | 2569 | 1047 | 36.88 | 56.5 | 82.03 | 14817 | 18.44 | 1817 |
| S8 | 0.5.0 | 2 | 481 | 882 | 1652 | 248 | 35.55 | 47.44 | 73.34 | 17376 | 17.77 | 1776 |
| S8 | 0.5.0 | 3 | 870 | 1716 | 2144 | 999 | 39.24 | 52.1 | 81.56 | 16600 | 19.62 | 1869 |
| `peer_cold` | 0.5.0 | 1 | 764 | 1128 | 1128 |  | 3.23 | 3.47 | 16.19 |  | 3.23 | 285 |
| `peer_cold` | 0.5.0 | 2 | 807 | 1217 | 1217 |  | 3.44 | 3.95 | 17.43 |  | 3.44 | 289 |
| `peer_cold` | 0.5.0 | 3 | 802 | 1200 | 1200 |  | 3.4 | 3.79 | 17.26 |  | 3.4 | 284 |
| `peer_reconnect` | 0.5.0 | 1 | 173 | 292 | 292 |  | 0.91 | 0.19 | 4.26 |  | 0.91 | 297 |
| `peer_reconnect` | 0.5.0 | 2 | 187 | 323 | 323 |  | 0.95 | 0.14 | 4.34 |  | 0.95 | 297 |
| `peer_reconnect` | 0.5.0 | 3 | 196 | 303 | 303 |  | 0.91 | 0.09 | 4.21 |  | 0.91 | 305 |
| `peer_push` | 0.4.0 | 1 | 828 | 1415 | 1415 |  | 1.66 | 4.62 | 2.66 | 35300 | 16.61 | 1245 |
| `peer_push` | 0.4.0 | 2 | 964 | 1538 | 1538 |  | 1.71 | 5.02 | 2.82 | 32148 | 17.06 | 1255 |
| `peer_push` | 0.4.0 | 3 | 855 | 1436 | 1436 |  | 1.54 | 4.75 | 2.77 | 34791 | 15.42 | 1256 |
| `peer_push` | 0.5.0 | 1 | 1016 | 1758 | 1758 |  | 1.97 | 5.4 | 3.6 | 28383 | 19.7 | 1284 |
| `peer_push` | 0.5.0 | 2 | 1222 | 1982 | 1982 |  | 2.06 | 6.25 | 3.99 | 25213 | 20.64 | 1282 |
| `peer_push` | 0.5.0 | 3 | 1105 | 1668 | 1668 |  | 1.99 | 5.41 | 3.5 | 29882 | 19.92 | 1244 |

† The devices used over 70% of their cores, so the times are invalid. ‡ The devices that the node held recovered in 1,280 ms at p99.

S1's p99 lies within 0.4.0's range of 0.58 to 2.45 s, and so does the database's CPU. These runs therefore establish no gain over 0.4.0, only that the loss of f96e94d4 is gone. No percentile curves were kept, so there are no plots.

## S1 with the restored checks

3142f458 against 0.4.0, alternately, with seeds 1 to 3 and 0 violations. The median is worse than 0.4.0's, and the 0.85 s above is not a figure of this code.
The host withheld more CPU from the newer build, so the size of the gap is uncertain.

| Version | Lists p50, s | Lists p99, s | Database's CPU, s | Withheld CPU, s |
|---|---|---|---|---|
| 0.4.0 | 1.16, 0.33, 0.44 | 2.53, 0.59, 0.74 | 49.2, 41.7, 46.1 | 2, 2, 9 |
| 3142f458 | 0.67, 0.71, 0.95 | 2.36, 1.90, 2.44 | 52.4, 51.7, 54.9 | 33, 26, 19 |

## After the later bug fixes

f913653b against 0.4.0, alternately, with seeds 1 to 3, 0 violations and valid timing. It has [the merging of pushes](heaviest-loads.md#peer_push), and the probes for silent skips before they were narrowed. The withheld time is that of the whole case, with its setup and check.

| Case | Version | Lists p50, s | Lists p99, s | All p99, s | Database's CPU, s | Nodes' CPU, s | Devices' CPU, s | Writes/s | Withheld CPU, s |
|---|---|---|---|---|---|---|---|---|---|
| S1 | 0.4.0 | 0.99, 0.30, 0.40 | 1.80, 0.50, 0.73 | 2.19, 1.24, 1.58 | 47.8, 39.2, 45.8 | 36.3, 34.8, 40.0 | 71.8, 66.6, 77.2 | 16,303; 17,700; 17,565 | 10, 8, 36 |
| S1 | f913653b | 0.58, 0.58, 0.45 | 1.13, 1.16, 0.81 | 1.94, 1.85, 1.45 | 48.6, 49.0, 47.0 | 33.5, 34.9, 34.3 | 70.4, 71.7, 72.0 | 17,386; 17,213; 18,381 | 15, 3, 1 |
| S8 | f913653b | 0.78, 0.76, 1.31 | 2.03, 3.18, 3.42 | 2.19, 3.36, 3.60 | 56.3, 58.5, 62.0 | 36.5, 36.2, 38.4 | 77.4, 79.1, 85.4 | 15,199; 13,586; 13,084 | 1, 2, 27 |
| `peer_push` | 0.4.0 | 0.86, 0.88, 0.79 | 1.38, 1.50, 1.28 | | 4.37, 5.02, 4.09 | 1.48, 1.58, 1.29 | 2.38, 2.60, 2.27 | 36,064; 33,380; 39,145 | 98, 2, 1 |
| `peer_push` | f913653b | 0.92, 1.07, 0.99 | 1.47, 1.67, 1.53 | | 4.53, 4.98, 4.84 | 1.33, 1.61, 1.47 | 2.77, 3.37, 2.94 | 33,883; 29,673; 32,650 | 3, 20, 36 |

S1's median is 1.13 s against 0.73, within 0.4.0's range, and its database uses 6% more CPU. Its freshness was 0.24, 0.40 and 0.31 s, by a metric that has changed since 0.4.0.
S8 is 1.8, 2.7 and 4.2 times S1. It is slower than in the runs above, with 56 to 62 s of the database's CPU against 47 to 57. That was not profiled. `peer_push` is 9% below 0.4.0 by the medians.

## The loss in `peer_push`

The median is 28,383 writes/s against 0.4.0's 34,791, or **18% lower**, and the ranges do not overlap. The database needs 108 to 125 us per write against 92 to 100. By the medians, the node needs 20% more CPU and the devices 30% more.

f96e94d4 did not have this loss in its one run below, and [a replay](cost-per-write.md#changes) shows cheaper writes since then. The probable cause is that a backlog of 500 writes is
[divided into four pushes](storm-pipeline.md#the-longest-backlogs), with more transactions and checkpoints. This workload has no link delay to overlap them with. That is an inference: no run had the division switched off.

## Before the work on speed

One run each, with seed 1, on another machine of the same type. A cell has the lists' p50 and p99, and the CPU of the database, the nodes and the devices, all in seconds. The withheld CPU time was not kept.

| Case | 0.4.0 | f96e94d4 |
|---|---|---|
| S2 | 4.29, 10.2; 101, 76, 139 | 5.14, 13.8; 139, 83, 159 |
| S3 | 0.68, 1.58; 74, 42, 82 | 1.81, 4.78; 102, 46, 102 |
| S5 | 1.14, 4.45; 57, 59, 88 | 1.62, 6.43; 81, 72, 110 |
| S6, empty nodes; invalid timing in both | 3.89, 5.80; 76, 63, 115 | 6.73, 9.69; 116, 78, 181 |
| S8 | 966 devices did not settle; the database used 383 | 2.06, 5.19; 81, 42, 92 |
| `peer_push`: writes/s; the database's CPU | 37,772; 4.29 | 39,064; 4.12 |

In three alternating runs of S1 with [the rule for dependent writes](cost-per-write.md#problem), the p99 was 3.4 to 4.7 s against 0.4.0's 0.7 to 2.2 s, and the database used 66 to 72 s against 45 to 48.
