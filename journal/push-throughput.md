# Push throughput

## Problem

A storm offers 20,000 Wicklow mutations/s (333 devices/s with 60 each), and `peer_push` must exceed 21,000/s on 4 database cores. The
baseline ran one device per transaction, at most 200 mutations, with a savepoint each, and one transaction per depot at a time on each node.

All figures are from `push_benchmark` on PostgreSQL 18 with fsync and a synchronous standby, on a 32-core EPYC guest **shared with other builds
and tests** (load average 40 to 150). Versions ran alternately, three times each, and every run is listed. CPU time per mutation is good to about
30% and latency only as an order of magnitude. The benchmark checks that every mutation was decided; the versions rejected equal numbers.

## Roofline

Profile of the push backends on Wicklow, inclusive shares:

| Work | Share | Avoidable? |
|---|---|---|
| Index insertion | 26% | No |
| AFTER triggers, of which foreign key checks are 18% | 26% | No. 7.5% re-checks rows that the transaction itself wrote |
| Executor start, foreign key queries' included | 14% | In part, by set-based statements |
| Preparing and running CHECK constraints | 6% | In part, likewise |
| Our loop, dispatch and savepoints | about 8% | In part |

A backend spends about 120 us on a cached Wicklow mutation and 45 us on a peer mutation; decoding and the standby's replay add to that. So 20,000/s needs
2.5 to 6 cores, and the SQL itself cannot become much cheaper. What limited the baseline was concurrency: all 100 peer devices are in one depot, so they used one core.
WAL is 4.7 kB per Wicklow mutation just after a checkpoint, mostly full-page images, or 95 MB/s in a storm; `wal_compression = lz4` made it 3.9 kB from 5.0 in one run.
One walsender took 10 to 14 us per peer mutation, which bounds a shard near 70,000 to 100,000/s.

## Changes

| Change | Workload | Before | After |
|---|---|---|---|
| Lock target rows instead of the depot (64 mutations per transaction) | peer, both servers on 4 cores, mutations/s | 8,690; 12,360; 18,082 | 27,984; 38,858; 36,569 |
| Up to 512 mutations per transaction | the same | 27,984; 38,858; 36,569 | 40,741; 44,714; 51,075 |
| A savepoint per 8 mutations | the same | 40,741; 44,714; 51,075 | 47,552; 59,302; 57,542 |
| Advisory locks across nodes, still by depot, with the larger transactions | 4 depots, 3 nodes, 300 each, mutations/s | 8,740; 4,684; 9,403 | 19,866; 12,341; 14,477 |
| Target rows instead of the depot | the same | 19,866; 12,341; 14,477 | 22,915; 21,997; 20,894 |
| Several devices per transaction | 1,000 devices with 3 each, mutations/s | 3,489; 3,529; 2,558 | 8,747; 6,987; 8,346 |
| Short backlogs first | 3 times overload, slowest backlog of up to 16, ms | 2,102; 2,292; 1,975 | 97; 148; 98 |
| (its cost) | the same, p99 of all, ms | 2,096; 2,289; 1,962 | 2,037; 2,592; 2,198 |
| Throttle when a push leaves the queue | peer, 24 connections, about 100,000/s, stream behind at the end, ms (one run) | 1,764 | 713 |

At the storm's own rate (333 devices/s, lognormal backlogs, 3 nodes) both versions keep up, and the machine's noise exceeds the difference. The p99 from arrival to commit, in ms, in two series:

| Baseline | 162 | 67 | 360 | 732 | 9,342 | 705 |
|---|---|---|---|---|---|---|
| Now | 96,310 | 233 | 71 | 9,786 | 235 | 168 |

In the two slow runs of the new version, pushes spent over 70% of their time in `WALWrite` and `SyncRep`. The worst led to the change of throttle below.

The whole system on `peer_push.toml` (node on 4 cores, both servers on 4, load average 150 to 430, no violations) settled 14,483, 16,465 and 25,921 mutations/s, so it met
the target in one run of three. The pushes spent about 60% of their time waiting for the disk and the standby, which the 100 device stores and the other jobs share.

## What did not work

- **Set-based statements** were measured by hand and not built. Each batch ran under every variant in rotating order and was rolled back, counting the backend's CPU
  time; two copies of one variant differed by 1.5%. Running each series of `complete_task` (63% of the mutations) as one UPDATE took Wicklow from 146 to 139 us. On peer, one statement
  per kind, which needs reordering too, took 44 to 32 us. To keep the outcome of one at a time, a general version must prove that a statement does not read what its neighbours write,
  which it cannot do through triggers. 5% on the main job did not pay for rewriting users' SQL.
- **Sharing savepoints gains nothing on Wicklow** with 5% rejections: 124, 125, 125, 125 and 134 us for 1, 4, 8, 16 and 64 mutations each, because the saving goes into running mutations
  again. With no savepoint at all it would be 5%. On peer it is 48, 45, 46, 44 and 43 us, so the gain in the table above is mostly noise or less contention. 8 is the default because it
  keeps a transaction near the 64 subtransactions that PostgreSQL tracks in memory; `push_savepoint_interval = 1` is the old behaviour.
- **Avoiding the exception for a statement that affects no row**: no measurable gain (147 against 146 us). **Custom plans**: none either (149).
- **Transactions of 64 mutations** were the first choice, to stay within that limit and hold locks briefly. In `peer_push`, where 100 device stores share the disk and a commit took about 60 ms,
  8 connections then gave 8,187/s with 10% of their time on the CPU. A transaction must grow when commits are slow.
- **Throttling on the lag from commit to release** stops long backlogs whenever the disk or a standby is slow. One run fell to 580 mutations/s during a disk stall; the throttle's share of that was not isolated. Pushes already wait for those. The throttle now uses only
  the time from the end of a barrier's commit until it is decoded, and always lets one transaction run.

## Switches

- `contention_claim` restores one transaction per depot. It loses above, and is for applications whose triggers update shared rows.
- `pipelined_commits` commits without waiting and flushes separately. With 20 ms added to each flush (`commit_delay`), the p50 at the storm's rate went from 84, 80 and 47 ms to 11, 26 and 1,230 ms, though
  that no longer includes the flush; with a fast disk and 4 depots, 22,915, 21,997 and 20,894/s became 27,141, 22,019 and 22,021. It is off because other users of the database could read a write that a crash then undoes.
