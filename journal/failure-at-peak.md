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
