# Partitions, placement and one scheduler

## Problem

One thread ran a node's views, so six cores gave twice the throughput of one. A dead node's devices needed 9.1 s at p99, mostly because
admission refused them after 4 s. Placement followed the current session counts, which are meaningless during a fleet-wide reconnect.

## Cores

`measure_core_scaling` connects 8,000 minimal clients with 8 lists each, without TLS, to one node on 1 to 8 cores of an idle 32-core EPYC guest. Real devices
could not saturate it. *Cold* hydrates every view, and *warm* reconciles them. The figures are devices per second in three runs, on bc33cdf, where deltas are already built off the engine.

| Cores | Partitions | Cold | Warm |
|---|---|---|---|
| 1 | 1 | 906, 852, 841 | 2,834, 2,703, 2,737 |
| 2 | 1 | 1,374, 1,438, 1,415 | 5,493, 5,216, 5,427 |
| 2 | 2 | 1,542, 1,522, 1,714 | 4,604, 4,759, 5,196 |
| 4 | 1 | 1,974, 2,080, 2,043 | 10,155, 10,655, 9,680 |
| 4 | 4 | 2,718, 2,702, 3,076 | 8,442, 8,109, 9,262 |
| 8 | 1 | 2,247, 2,122, 2,181 | 16,836, 16,464, 15,070 |
| 8 | 8 | 4,586, 4,291, 4,637 | 15,208, 14,004, 14,866 |

Peak memory was 903 to 913 MB on one core and 943 to 958 MB with eight partitions. A second series tried other designs on 8 cores. One core gave 820, 953 and 909 cold in it.

| Variant | Cold | Warm |
|---|---|---|
| 8 partitions | 4,107, 4,386, 4,210 | 13,692, 13,449, 13,542 |
| **4 partitions** (chosen) | 4,334, 4,575, 4,368 | 14,552, 14,255, 14,289 |
| 3 fetches in flight per partition instead of 8 | 4,416, 4,584, 4,323 | 13,656, 14,256, 13,134 |
| 16 fetch connections | 4,290, 4,771, 4,220 | 13,762, 14,060, 13,889 |
| mimalloc never purges | 4,219, 4,510, 4,405 | 14,171, 14,093, 14,126 |
| Partitions as tasks of the connections' runtime | 4,825, 4,861, 4,423 | 14,462, 15,086, 14,564 |
| Tasks, 3 fetches and 16 connections | 5,091, 5,385, 5,248 | 14,776, 14,835, 14,728 |

The default reaches 60% of linear cold and 65% warm, so **T11's 75% is missed**; the best variant has 72%. The CPU per device grows by a third from one core to eight. The
profile is led by the kernel's wake-ups and task switches (11% cold, 18% warm), and then by allocation (9% cold). Partitions are only 30% of the samples. The machine is not the cause:
`openssl speed` scales 7.6 to 7.9 times on those cores. Tasks were not kept, because a long step of an engine would then block sockets.
Running each connection on its partition's thread would remove most wake-ups, and was not tried.

## Heuristics under saturation

The `peer` application with 2,000 devices, of which 1,000 return within 1.5 s with 20 writes each, on a node with one core. Each variant ran beside a baseline. All had 0 violations.

| Heuristic | Figure, ms | With | Without | Outcome |
|---|---|---|---|---|
| One checkpoint per 2 s during a backlog | Lists p99 | 1,906, 1,505, 1,767 | 1,885, 1,527, 1,548 | Deleted. Backlogs of 500 were not compared |
| Shared changes spaced by the active sessions | Lists p99 | 1,940, 1,627, 1,447 | 2,097, 1,683, 1,431 | Kept with no established gain: this storm is too short to show one |
| Devices with a backlog first (cold node) | Lists p99 | 4,961, 3,674 | 4,526, 3,185 | Kept, although it lost here |
| | Freshness p99 | 6,581, 3,558 | 977, 621 | |

The last is meant for T3, where thousands of devices without a backlog are queued ahead of the storm. Compare it there, and delete it if it loses again.
The two admission queues with their refusals, the prefetch pause and the pause of set builds were replaced and not measured singly. The push throttle was not tested.

## A node's death

Single runs of T2 on separate machines, with two nodes of 3 cores. The builds and machines differ in more than these changes.

| Build | The dead node's devices | Their lists, p50 / p99 s | Arrivals' p99 s | Freshness p99 s |
|---|---|---|---|---|
| 7e7517b | 3,505 | 3.6 / 9.1 | 2.7 | |
| One partition; no refusals; deltas off the engine | 2,429 | 1.15 / 2.14 | 2.6 | 1.8 |
| Two partitions; balanced nodes; the stream on its own threads | 3,905 | 3.8 / 7.0 | 2.7 | 5.1 |

**T2's 2 s is missed.** The second run only looks close because the killed node had a third of the fleet. In the third, 800 devices waited over 4 s for admission while the survivor
used about 2.4 of its 3 cores. Hints do not name a device's two verdict views, so each resume is two slices, and admission started from only 256 pending slices.
That minimum is now 2,048, and a version keeps its entries' short hashes, since reconciliation led the profile with 6%. Neither change has been measured.

## Fault tests

On 5d9f15c the matrix passed 51 workloads with one partition and 52 with four, and failed five with each. Three kinds of database fault failed on the age of a result (below), and the others on a ghost in a device's result.
The deterministic simulation had one violation in 2,000 new histories with one partition (seed 1500256 on 62513a7, a flicker), and none in 2,000 with four.

`overload.toml` stalled with any number of partitions. Its subscribed views grow to 77 MB against a budget of 64 MB. Connected devices' views could grow to 125% of the budget while new ones were refused from 100%, so
devices whose views had been evicted never returned. Both now share the higher limit, and unused versions are released first. That loosens when a new view is refused, but not the peak.

## Decisions

- **Resetting one partition.** `Reset` promises that earlier commits are visible, but a commit is streamed before it is. The fan-out therefore withholds the `Reset` until a snapshot has
  seen the skipped transactions. Replacing them with invalidations was rejected, because each would reload every view.
- **The placement claim** comes from tokens and not from the catalog, which cannot tell a depot from a region.
- **Load comes from a shared census** that changes only when the fleet grows, so placement is a function that every node computes alike.
- **Wide views** share rows through a pool and keep their own indexes. One owner with mirrors would share everything, but each checkpoint would wait for another partition's position.

## Wrong guesses

- I expected warm resumes to need partitions. With deltas off the engine, one partition was the fastest on 8 cores.
- I blamed the 2 s stall of the arrivals after the relay's death on the stream's reconnect queueing behind handshakes. Threads of its own did not change it (2.6 and 2.7 s). Its cause is unknown.
- A fleet that connected within a second of the nodes' start stayed split 1:2, because routes were sent only in `Welcome`. They are now updated during a connection.
- Sessions that survive a failover got new commits with the time of the last barrier before it, which overstated their age by 20 s. Three fault workloads found that.

## Not done

- Every node decodes every change, and every partition looks it up. Dropping a change earlier needs undecoded rows in the buffer for fetches; decoding was 7% of the nodes' CPU in `roofline.md`.
- Scaling from 2 to 8 nodes, and a drain, an added node and a rolling restart at full size, were not measured. Neither was the move of connected devices, which `node_placement.rs` tests.
- A moved device's views stay maintained on its old node until memory is short.
