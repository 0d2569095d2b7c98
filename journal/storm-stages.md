# The stages of a storm, from the commit to the device

## Problem

With one transaction per backlog and Wicklow's declarations, six seconds of the whole fleet's storm on one shard still had a p99 of 2 to 3 s. The suspects
were the walsender, the views, and the number of checkpoints.

## Profile

`storm.toml` with 5 million rows, 2,000 arrivals and 120,000 writes, on an idle 32-core AMD EPYC virtual machine. One run under `perf record -a`, for the first 7 s.
That run was the slowest, with a p99 of 5.2 s. The limit is the rate at which the stage would fill its cores, at this cost.

| Stage | CPU s | Per write, us | Limit, writes/s |
|---|---|---|---|
| PostgreSQL, with its standby, on 8 cores | 50.7, which is 89% | 450 over the whole run | 18,000 |
| Its busiest process, probably the walsender | 2.6 | 22 or more | 45,000 at most, on one core |
| The stream runtimes of 3 nodes, with pushes | 5.0 | 42 | |
| 15 partitions | 9.0 | 75 | |
| Fetch runtimes | 3.3 | 28 | |
| Connections: deltas, compression, TLS | 14.9 | 124 | |
| All nodes, on 9 cores | 32.7, which is 50% | 340 over the whole run | 26,000 |
| 4,000 devices, on 15 cores | 73, which is 69% | | |

The database is the limit. The slowest devices wait 2.4 to 5.3 s for their verdicts, and then need 30 ms. The partitions' profile is flat: finding a change's views
and comparing its columns are 15% of it.

## Changes

| Change | Figure | Without | With |
|---|---|---|---|
| Shared changes are paced by the node's active devices, in phases. It was by the partition's, and none of the 15 reached the threshold | Lists p99; CPU of nodes and devices. One run each, with seeds 1 and 3 | 3.0 s; 41 and 86 s | 2.3 s; 39 and 81 s. That is within the noise: the profiled run had this change too |
| A view with more than four siblings counts as shared | Checkpoints for 50 changes in 1 s, in the engine's test | 50 | At most 12 |
| Views without subscribers fetch their new rows every 500 ms | Fetches and barriers in a storm of 215 devices, from `pg_stat_statements`. One run each on a busy machine, of builds 20 minutes apart | 1,778 and 482 | 990 and 298 |

A fetch costs PostgreSQL about 0.4 ms whatever its size. Most backlogs create or claim a job, which adds slices to five joins, on the device's node and again on its second node.
No device waits for the second ones.

**Wrong guess:** that the pacing alone would remove most checkpoints. The results shown and the bytes stayed the same. By reading, `depot_claimable_jobs` differs in each technician's skills, so it counted as private, and most backlogs change it. Its
checkpoint went out after 5 ms and took the stock list along. The second change follows from that.

**Cost.** On a node with over 167 active devices, a list that many devices share is up to 250 ms to 1 s behind. A device's own lists and verdicts are not delayed.

## Not done

- The regression from 0.2.0 to 0.3.0 was not bisected. Both have the same partition count and pacing settings.
- The number of push connections is the largest known factor. With 12 per shard instead of 30, the lists' p99 was 1.7 s instead of 4.6 s, that of freshness 0.8 s instead of 2.8 s, and the
  database's CPU 52 s instead of 63 s, in one run each. Probably the runnable backends leave the walsender less than the 40% of a core that it needs. A standby 20 ms away needs the
  30, so the limit should count only the backends that are not waiting for a commit.
- A reconnect still has 100 kB. Its parts were not measured.
- Every partition still receives every change. The first step of routing is within a node: one index from a route's key to the partitions, which the stream's thread
  consults once. A new slice can miss changes that were routed before its key was registered, and `TransactionBuffer` repairs exactly that only if it has every
  transaction that a snapshot may not see. So the buffer must stay complete, and shared, while only the lookups are skipped. A relay that drops changes needs more:
  it must acknowledge a key at a position, and the fetch must wait for a snapshot that sees every transaction before that position. Re-executed queries need all changes of their tables.

## Against 0.3.0

Commit ddad45c4 and 0.3.0 ran alternately; `git log -p docs/performance.md` has the six runs. The devices used 53 to 57% of their cores.
Before the write path was rebuilt, with only the correctness fixes, the same seeds had 8.7, 8.9 and 11.7 s against 0.3.0's 11.0, 8.4 and 8.6 s. The last of
those runs failed, with four connected devices `stale` at its end.
