# Version 0.4.0 on separate machines

## The questions

One 32-core machine holds a tenth of the fleet, its standby answers in microseconds, and its links lose no real packet. So it cannot answer these:

| Question | Smallest set of machines that answers it |
|---|---|
| Does T12 hold when the kernel retransmits real 1,500-byte packets? | One shard: `plans/shard.toml`, 8 machines |
| Does throughput grow linearly from 1 to 8 shards (T11)? | 8 shards with a one-core node each: `plans/shard_scaling.toml`, 32 small machines |
| Does T1 hold at 300 million rows and 40,000 devices, with a standby across a network? | 4 shards: `plans/shard.toml`, 32 machines |
| Can one 8-core primary take the whole fleet's storm for the whole minute (T14)? | `plans/sustained.toml`, 13 machines |
| How long does a move pause its key during a storm, on cores that nothing else uses (a tenth of T17)? | One 8-core machine |

The machines are AMD EPYC guests behind a user-space tunnel, with an MTU of 1,500. Their hosts took between nothing and half of their cores, and that changed from minute to
minute. Each machine sampled `/proc/stat`, and each primary `pg_stat_activity`. Clocks were set before each storm. All runs together took about 570 core-hours.

## Shards did not scale: the takeover of new devices

The first runs of T11 gave 4,703, 6,807, 10,096 and 12,154 writes/s on 1, 2, 4 and 8 shards, and 20,839 in a second run on 8. The nodes were half idle, and refused devices with
"cannot take a device over from the other shards".

A new device is released on every other shard and then acquired, each a synchronous commit, and a node has one connection to each shard. In a first sync, thousands of these queued
on it. A device without writes stopped waiting after 1 s, but its statements still ran, so all later ones were late too. Those devices stayed unowned until their first write, which came in the storm. Each
then cost a commit on every shard, and the lookups of the owned devices waited behind them. Tests with a few devices and a local standby could not show it.

| Option | Verdict |
|---|---|
| A longer timeout, or more connections | Not built. Each shard would still commit once for every device of the fleet. |
| A directory by the hash of the device's id | Not built. It is the only option whose cost does not grow with the shards, but it changes what a restore must reconcile. |
| **One queue per node, 32 devices per statement, and the takeover continues after the device stops waiting** | Chosen. The SQL functions and the ballots are unchanged. |

On the same machines, 8 shards then settled 568 devices/s in the first 20 s, against 342 and 468 before, and one shard 83. The figure after the change is one run, which
had the violations below. The change's two parts were not measured apart. At full size, a shard owned all its 10,000 devices 30 s into the first sync.

## T11

Those runs saturated the 4-core device hosts, so the series was repeated on e4459efc, which is a8f23059 before a rebase. It had two device hosts and an 8-core primary per shard, and 133 arrivals a second on each.

| Shards | Writes/s, seeds 1 and 2 | Node CPU per device |
|---|---|---|
| 1 | 5,017; 2,421 | 9.5; 17.3 ms. The second node lost half a core to its host |
| 2 | 8,251; 7,772 | 10.6 ms in the first |
| 4 | 17,562; 19,856 | 8.8 ms in the second |
| 8 | 30,337; 27,996 | 9.6 ms in the first |

All had 0 violations. The figure is the writes over the time until the last device settles, so the slowest of 40 machines decides it. In the first run on 8 shards, they ended after
17 to 31 s, and the two last had primaries that lost 4.4 and 1.3 cores. A single shard took 24 s. So the miss is probably the machines', but equal machines were not available to show that.

### Four violations in an invalid run

The run on 8 shards with the fix and one device host each had four P5 violations, all on one device at one moment. Four lists were `current` although they lacked a change from over 5 s before.
The device's host had had almost no idle time for 10 s. Its log has the SDK's events in two bursts 1.7 s apart, the second of which made those lists `stale`, and a probe of the application between them.
So I infer that the SDK's thread was starved while the application's ran. The checker allows one probe's interval for that. It was not reproduced, and no run with enough device CPU had it.

## T1

Times are in ms. Each of these runs had 0 violations, among 1.6 to 1.7 million checked results.

| Seed; commit | Lists, p50 / p99 / maximum | Lists p99 by shard | Database CPU | Node CPU per device |
|---|---|---|---|---|
| 1; 4a17913d | 379 / 903 / 1,774 | 769, 700, 1,288, 687 | 730 s | 24.8 |
| 2; 64323d79 | 329 / 649 / 1,473 | 651, 611, 658, 666 | 632 s | 23.6 |
| 3; 0500d376 | 326 / 636 / 1,426 | 617, 636, 643, 637 | 593 s | 24.8 |

In the first, 143 of the 411 devices above 750 ms arrived on the third shard within 2 s. Its primary lost 1.1 cores on average and 1.5 just then, with 13 sessions running or waiting for a core.
The commit and the hosts both changed after it, so neither has its own figure.

Of a mean of 350 ms, the two round trips take 175, and 16 kB on the link 64. The tail has the longest backlogs, and **the devices that are asked for summaries**. By their uploads, those were 12% in the first run. With a small backlog each took
520 to 600 ms instead of 280 to 340, for a round trip and 21 kB more. Their share grew from none in the first 12 s to 52% in the last 6 s, and was 62% in T14. That fits `VersionStore::resume`, which drops a
shared view's old version when as many devices have resumed from it as this node saw leave, if some of them had been on another node. This was not tested. It is the next thing to try.

### Lists that stayed loading

A fourth run, with seed 4 on bef79f15, never ended its first sync, so it has no figures and no check. Eight devices of one shard kept three to eight ordinary lists `loading` for nine minutes. Their other queries were
`current`. Both nodes were idle, without a pending fetch or a queued job, and nothing wrote to the application's tables.

The first sync overloads the nodes' tunnels. The devices had last connected within 10 s of the moment when one node lost its stream for 4 s, closed three database connections as silent, and sent 6,000 devices to its peer.
Each got a few checkpoints with more and more lists, and then none. I cut the connections of two, and both got checkpoints for their missing lists when they reconnected. That does not tell a session's state from a view's.

The three earlier runs and T14 on the same commit did not stall. Since the third, 0cabcd9c has changed when hydrations start, and eb4e2f50 and bd303a60 when devices are redirected; an older race is as possible. I did not
ask the nodes what those subscriptions waited for, which `SubscriptionState` would have told.

**Proven, with the two multiplexers in one process.** A device can leave a list out of its `Hello` without telling the node. The code is from 475aa8f0, so 0.3.0 has it too.

1. A large first checkpoint is split, and its smaller updates arrive as transfers. They wait for a checkpoint that names their lists. The connection ends before that, and before the device has stored any list.
2. The next connection gets `Welcome`, and ends without a checkpoint. The digest of its lists is `None`, because none has a membership.
3. The third one leads to the same node. A list with a waiting update subscribes with that update's digest, so `omit_repeated_lists` takes it for a stored list and omits it. `repeated_lists` is `None`, so the node
   neither restores it nor sends `RequestLists`. The device waits for a subscription that the node does not have.

If that device stores its other lists and returns to the same node, the digests match, and the node restores those lists with the lowest free ids. Those include the ids of the omitted ones, so the two ends then mean
different queries by one id. From the code, a list could then be confirmed as `current` by another query's view. That was not run with a device.

**Proven by the eight devices' logs.** Each opened 7 to 13 connections, and stored its first checkpoint after the last of them. Lists 0, 6, 7, 9, 12, 21 and 27 were always in that checkpoint, and 1, 3, 16, 22, 23, 24
and 28 always arrived. Of four devices of one depot, one got the depot's `depot_stock_to_count` and another its `depot_jobs_at_risk`, while the other three did not.

**Inferred.** That bug is the cause of this stall. The missing lists seem to be those just too large for the first checkpoint, which the first window of transfers carries. It explains the idle nodes, and needs only
connections that end early, as under this overload. But the logs have no frames and do not say which connections got `Welcome`, and the run was not repeated. Nor do they include the two reconnects, which may have
reached the other node or shifted the ids.

**Fix.** `Hello` omits no list while any has a waiting update. The tests are in `crates/protocol/tests/protocol/repeated_lists.rs`.

**Installed SDKs.** 0.2.0 and 0.3.0 keep what they have omitted, and send all of it on `RequestLists`. So the node restores no list for a device without `SeenCommits`, and always
asks. It skips that only where those SDKs cannot omit: with a backlog, and before the store's first `Welcome`. `released_device_omits_subscription.py` ends the connection of the
real 0.3.0 between the last piece of a list's first update and its checkpoint. One such connection is enough, and the list stayed `loading` before the fix.

| Option | Result |
|---|---|
| Ask only if `repeated_lists` is `None` | A digest can match and still not cover an omitted list, which shifts the ids |
| Restore, unless the last connection had an unfinished transfer | The update outlasts connections of which the node knows nothing |
| Always ask | Chosen. An old device that returns to its last node without a backlog pays one round trip and its subscriptions' bytes, as after a node's restart. Any other answers with an empty `Subscribe`, and waits for nothing. No time was measured |

**Wrong guesses.** A slice without a deadline after 0cabcd9c, a barrier that was lost with the stream, and a lost `ListTransferEvent`. Reading the code found none of them.

## T12

One shard on e4459efc, with the delay and the loss in the network from the outage on: lists 1,036 / 2,309 / 3,114 ms, and all queries 3,823 at p99, with 0 violations. Noticing the link and the TCP handshake take
0.58 s on average, and 1.4 s for the slowest 1%.

## T14

| Seed; commit | Lists, p50 / p99 | Writes/s | Primary's busy cores | Its sessions: running; waiting for the WAL; for the standby |
|---|---|---|---|---|
| 1; 4a17913d | 8.0 / 14.1 s | 16,323 | 6.3 | 8.8; 6.0; 15.0. The standby lost a fifth of its time |
| 2; 64323d79, with 200 connections in place of 80 | 1.5 / 5.0 s | 18,837 | 7.1 | 13.7; 12.8; 13.9 |
| 3; bef79f15 | 4.2 / 12.3 s | 17,348 | 6.9 | 10.1; 7.1; 8.6 |

Each had 0 violations. A write costs the primary's machine 0.38 to 0.40 ms, of which the tunnel has 7%, so its 8 cores allow about 20,500 a second. The profile is flat: hash lookups and index comparisons lead with 3.4 and 2.3%.
More connections seem to use a part of the idle core, in one run. A p99 of 2 s needs slack, and so a cheaper write. The third run has a freshness sample of 32 s, which was not traced.

## A move during a storm

```sh
muster-sim run workloads/storm_full.toml --set dataset.rows=4500000 --set dataset.devices=1800 --set dataset.regions=3 --set server.shards=2 \
  --set server.nodes=1 --set outage.device_fraction=1.0 --set outage.dispatcher_writes=20000 --set outage.reconnect_window_s=180 \
  --set dispatcher.writes_per_s=14 --set check.convergence_timeout_s=120 --set 'key_move={key="1",shard=1,pause_until_s={compared=150}}'
```

On 64323d79 and one 8-core machine, once with the last option and once without, both with 0 violations. The key has 1.5 million rows. The copy took 56 s, the comparison 35 s and the switch 286 ms.

| Lists p99 of the arrivals | With the move | Without |
|---|---|---|
| The moved key | 1,196 ms | 513 ms |
| The source's other key | 545 ms | 495 ms |
| The target's key | 616 ms | 452 ms |

The key's connected devices had their lists after 3.0 / 4.2 / 10.2 s, which is above T17's 2 s. I take that for the cold start of their views and sets on the target; it was not profiled.
T17 itself was not run: the checker holds every copied row in memory, and follows a move only on one machine.

## The model

`testing/capacity_model.py` passes each device through its link, the push connections, the primary's cores and the nodes' cores. It was written after the runs of T11 and T12 and the first ones of T1 and T14, and
no constant was changed after its first output. So only the later runs of T1 and T14 are true predictions.

| Constant | Source |
|---|---|
| CPU per write, the commit's wait, the primaries' speeds | The sessions that T1's first run sampled as running, and as waiting for the WAL or the standby |
| The primary's background work | Its busy cores less those sessions |
| Bytes, summaries, node CPU | The same run. T11 takes the node's CPU from its own |
| Noticing the link after a silent outage | A run of T12 without delay or loss |
| A poll of another shard | 1.07 ms, by `pgbench` on a primary during the first sync |

It predicts T14's throughput within 6%, but partly by luck: it charges a constant 1.4 cores for background work, where the real primary had one or two idle cores. Near saturation, 3% of capacity
changes the p99 by 2 s. It has no slow node or standby, and misses T11 on 8 shards by 60 to 70%.

Nodes still poll every shard. That costs a primary 2 thousandths of a core per node, so it was left.

## Mistakes

- The first run of T12 passed its window before I had switched the loss on. It is only the source of one constant above.
- I read the first T11 as retries that left a node idle, and looked for a fault in their pacing. The node's log named the cause.
- I released T11's machines before one's files were copied, so three runs have only their totals.
- With both nodes of a shard on one machine, its tunnel limited the first sync to 7 to 10 minutes, and the nodes lost heartbeats. `plans/full.toml` gives each its own machine.
