# The storm's tail on the node

## Problem

With pushes batched, the remaining time of a storm was in the node's scheduling: a cold node hydrated in order of
arrival, every commit of a depot sent a checkpoint to each of its devices, and a device with a long
backlog replayed it for each checkpoint.

## Each change by itself

The build was ada4208 with a temporary switch for each change. The storm is `storm.toml` with 4 million rows, 1,200 devices, one
node, 10,000 dispatcher writes and 600 arrivals in 4 s. The node had 3 cores, PostgreSQL 18 had 4 and the devices 9, on a 32-core AMD EPYC virtual
machine that ran two variants at once and nothing else. Every run had 0 violations. The first run of each cold
variant waited for the host's CPUs.

| Change | Case and figure, ms | Without | With |
|---|---|---|---|
| A change to a private view waits at most 20 ms | `freshness.toml`, freshness p99 | 113, 108, 107 | 18, 20, 17 |
| Shared changes are spaced by the number of active devices | Warm storm, lists p99 | 1,219, 846, 853 | 1,064, 926, 864 |
| One checkpoint per 2 s during a backlog | Warm storm, lists p99 | 945, 886, 920 | the same |
| Devices with a backlog hydrate first | Cold storm, lists p99 | 2,067, 1,547, 1,261 | 2,670, 1,254, 1,277 |
| | Cold storm, freshness p99 | 552, 458, 335 | 3,183, 1,899, 1,104 |
| Set builds pause while lists wait | Cold storm, lists p99 | 1,777, 1,244, 1,227 | 2,670, 1,254, 1,277 |
| | Cold storm, all queries p99 | 1,962, 1,395, 1,428 | 5,373, 3,624, 3,896 |

Only the first change gains at this size. I expected gains from all five, but this node is never
saturated: it used 5 core-seconds in a warm storm and 10 in a cold one, of about 15. The other four decide who waits when it is, and the last two
cost the connected devices and the large sets 1 to 3 s when it is not. They stay because the targets are for a node with four times as
many devices per core; `full-scale.md` has that case before and after all of them together.

| Change | Measured | Without | With |
|---|---|---|---|
| Fetched rows are encoded off the engine's thread | `hydration_benchmark` on a busy machine, engine ms per device | 4.04, 3.86, 3.95, 3.87 | 3.18, 3.09, 2.81, 4.05 |

The node's total CPU did not change with it.

## Resuming a dead node's devices

With warm views, T2 was bound by the survivor's engine thread at about 1 ms per device. Its profile was led by polls of sessions
that had nothing due, and by views that were published for the first time. Three changes followed: a shared view's change does not poll a paced session, an
acknowledgement polls only a session that it unblocks, and a prefetched view is published when it is hydrated. The admission queue grew from 4 to 12 times
`opening_count_max`, and its timeout from 3 to 4 s.

I expected 1.7 times the rate. In single runs of one full shard, the recovery's p50 went from 4.7 to 3.6 s and its p99 from 9.2 to 9.1 s (`full-scale.md`).
The node's three cores were nearly full, and the tail is the devices that time out in the queue and dial again. Sending them `Waiting` instead, and computing
reconciliations off the engine's thread, have not been tried.

The three engine changes (285b436) were also timed against their parent, alternately: `node_loss.toml` with 2,400 devices, both nodes on 2 cores and the kill at 8 s
of a 12 s window. No gain is established. The host took CPU time from the first two pairs, and the parent's first run exceeded a 170 s timeout. The other runs had 0 violations.

| | Parent | 285b436 |
|---|---|---|
| Lists recovery p50, ms | none, 6,567, 5,233 | 6,975, 5,008, 3,871 |
| Lists recovery p99, ms | none, 9,901, 6,849 | 9,831, 7,352, 7,006 |
| Node CPU, s | none, 25.2, 21.1 | 26.8, 21.0, 21.3 |

## What did not work

- The first measure of a node's load for pacing was the number of pending checkpoint timers. It failed its test, and the number of
  sessions that got a checkpoint in the last second replaced it.
- Sending the first frame together with the WebSocket upgrade would save one of four round trips. RFC 6455 forbids it, and browsers cannot do it.
