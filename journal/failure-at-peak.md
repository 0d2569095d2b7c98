# Failure at peak

The storm has 2,000 devices at 333 a second, on 5 million rows and one 32-core machine. Unless stated, each figure is one run with seed 3.

## Before

Commit 74fdf452 had the shared connection budget, and Wicklow did not yet declare shared transactions, so the storm itself saturated the machine.
The host was noisy: the third and fourth run waited 159 and 684 CPU seconds for it.

| Case | Lists p99, s | Freshness p99, s | Nodes' CPU, s | Database's CPU, s |
|---|---|---|---|---|
| 3 nodes | 24.0 | 6.0 | 134 | 168 |
| 12 nodes | 22.9 | 4.3 | 202 | 169 |
| Empty nodes | 28.4 | 10.9 | 189 | 222 |
| A node killed at 3 s | 44.6, past the checker's deadline | 6.0 | 198 | 227 |
| The primary killed at 3 s, for 5 s | 25.1 | 5.3 | 136 | 226 |

## Changes

| Observation | Change |
|---|---|
| Empty nodes took 55 s more CPU on each side. By the code, each node then prefetches 430 subjects a second, half of them only in case a peer fails | A busy node prefetches 16 of its peers' subjects a second. It never stops, so a node that stays busy still gets them |
| 209 devices were moved to other nodes in the middle of the storm | A busy node moves 2 devices a second, and not 32 |
| The failover refused 3,036 pushes, in the 2.5 s before the nodes recognized it. Their devices backed off and uploaded them again | A push waits up to 3 s for a primary that refuses connections, and from then on for the failover |

## After

Commit 21ebbdb4 has these changes, and also Wicklow's declarations and others' speed work, so no run isolates a change's gain.

| Case | Lists p50, s | p99 | Freshness p99, s | Nodes' CPU, s | Database's CPU, s | Wait for the host, CPU s |
|---|---|---|---|---|---|---|
| 3 nodes, with 30 push connections in all | 1.2 | 4.6 | 2.8 | 45 | 63 | 14 |
| 3 nodes, with 12 | 0.6 | 1.7 | 0.8 | 45 | 52 | 2 |
| 12 nodes, with 24 | 1.9 | 5.4 | 3.0 | 67 | 64 | 2 |
| Empty nodes | 7.2 | 10.6 | 4.5 | 85 | 101 | 46 |
| The primary killed at 3 s, for 5 s | 5.9 | 9.1 | 5.6 | 46 | 85 | 5 |
| The relaying node killed at 3 s | No result in 150 s | | | | | 793 |

The failover refused 30 pushes, which were in flight, in place of 3,036. Both runs with a killed node waited ten times as long for the host as most others.
Whether the case causes that is not known.

## A killed node

On 33f35235 the case ended normally in 96 s, with 4 s of waiting for the host. The lists' p99 was 2.0 s, as without a fault, and the killed node's 755 devices
recovered in 1.24 s. Of that, the survivors' streams stood still for about 0.8 s, while each copied the slot and decoded up to its position. No hang was found.
A run needs about 100 s even on a quiet host, so a limit of 150 s with 700 to 800 s of withheld CPU is the likely cause of the two missing results. Their logs are gone.

## Empty nodes

### Profile

On 33f35235 the primary was at 100% for 12 s. It used 103 CPU seconds, against 55 with warm views, and the nodes 80 against 40.

| Observation | Figure |
|---|---|
| Writes committed in the first 6 s | About 4,000 of 112,000, beside 45 reading backends and 30 new push sessions |
| Fetches in the first 6 s | 21,000, of 20 to 55 ms each on the node |
| Rows, until 13 s | About 7.5 million, and 1.2 million texts to order. That is 6 us of the database's CPU per row |
| The largest statements, by execution time | `depot_claimable_jobs` 31 s, the jobs' tasks 24 s, their notes 19 s, the collation's order 13 s, the stock's parts 13 s |
| Views at the end of the storm | 120,000, where one copy is 88,000 |
| Nodes' CPU in the first 9 s | Partitions 22 s, fetch threads 20 s, connections 17 s. Allocation is the largest part of the fetch threads, at a fifth |

The excess views were those of the connected devices. A round of dials takes 240 ms, so a device reaches whichever node it is dialling when the nodes return.
That node hydrated its views, and its first node prefetched them too. A node that was ready before its peers also placed every device on itself.

### Changes

| Change | Why |
|---|---|
| For its first 10 s, a node redirects a device whose views it lacks, and counts its starting peers as ready | Each view is fetched once. Later, such a device has come because its first node failed, and a redirect would only delay it |
| While a node's hydrations fill its fetch connections, each partition runs two | Five partitions had 40 small batches in flight for 15 connections |

Commit 4a17913d ran alternately with and without both, on seeds 1 to 3. No run had a violation. The changes were not timed apart.

| | Without | With |
|---|---|---|
| Lists p99, s | 9.0, 6.4, 7.4 | 6.6, 6.5, 6.7 |
| Freshness p99, s | 3.6, 2.9, 3.3 | 3.6, 4.1, 3.7 |
| Database's CPU, s | 95, 80, 82 | 82, 78, 82 |
| Nodes' CPU, s | 80, 68, 71 | 68, 64, 66 |
| Views after 7 s | 126,000 to 128,000 | 88,000 |
| The largest node's memory, MB | 1,761, 1,775, 1,808 | 1,445, 1,293, 1,339 |
| A fetch in the first second, ms | 40 to 44 | 14 to 16 |
| Devices' share of their cores, where 70% is the limit for valid times | 71 to 75% | 72 to 75% |

Memory, views and the nodes' CPU fell. The lists' times are within the earlier range, so no gain is established there, and freshness is up to 1.2 s worse.

**Wrong guess:** that 30% fewer views and larger batches would save 25 s of the database's CPU, and give a p99 near 4 s. It saved 0 to 12 s, and the nodes
still made 1,400 to 4,100 fetches a second. I took no second profile, so I do not know where the rest goes.

The storm's writes alone fill the 8 cores, so each CPU second of hydration adds an eighth of a second to the last device. A p99 of 2 s therefore needs cheaper
writes, or connected devices that stay stale until the storm has ended. The second was not built.

## A failover

On 33f35235 the lists' p99 was 10.1 s. An unchecked run with the changes above had 9.4 s, and sampled the processes:

| Time, s | Observation |
|---|---|
| 3 to 5 | No primary |
| 5 to 7 | The promoted server's backends use 12 CPU seconds, and almost no write commits. Probably these are 30 new push sessions that fill their caches: each outlasts the concurrency limit's timeout, so none counts. The streams are live at 7.0 s |
| From 8 | 9,000 to 15,000 writes a second, against 20,000 with one standby. About 25 backends are active, 10 or 11 of them waiting for `WALInsert`. The old primary's recovery takes another core |

Before the kill the rate was as low, so it comes from Patroni's setup, with `wal_log_hints` and a second standby on the same cores, and not from the failover. Nothing was changed.

## What remains

- Open push sessions one or two at a time after a restart or a failover. It is the largest wait that the nodes control in both cases.
- A node looks for the new primary every 500 ms, although its failover detector already has a connection to each standby.
- A device that arrives while its view is being prefetched raises the priority only of the slices that are not queued yet.
- Decoding a fetch's rows straight into their encoded form would save most of the fetch threads' allocations. In `peer_cold` those threads have 40% of the node's CPU.
- The overload of 500 writes per device was not run at this size.
- With two read connections, a scan and a slow fetch wait for each other.
- The engine's admission, batching and retry queues and the push queue still exist in front of the scheduler. Pushes are not charged to their subject.
