# Failure at peak

The storm has 2,000 devices at 333 a second, on 5 million rows and one 32-core machine. Each figure is one run with seed 3.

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

## What remains

- **Limit the pushes that use the CPU, and not the connections.** Twelve are better than 30 beside a near standby, but a standby 20 ms away needs 30. The monitor
  already knows which backends wait for a commit.
- Empty nodes add about 40 s of CPU on each side, on 8 or 9 cores, so 2 s needs a cheaper hydration and not another order. No profile was taken.
- Push sessions are opened on demand, so the first pushes of a storm or after a failover pay for their catalog checks.
- With two read connections, a scan and a slow fetch wait for each other.
- The engine's admission, batching and retry queues and the push queue still exist in front of the scheduler. Pushes are not charged to their subject.
