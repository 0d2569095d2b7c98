# The figures of version 0.1.0

The required figures and goals are those of that release. Every run had 0 violations under its checker.

## Targets

T1 to T5 and T11 are single runs on [separate machines](#method). "One shard" is a quarter of that deployment, with a
quarter of the load: 76 million rows and 10,000 devices. Shards share nothing during a storm.

| | Case | Required | Goal | Result | Verdict |
|---|---|---|---|---|---|
| T1 | 20,116 of 40,000 devices reconnect in 60 s with 1.19 million writes; 303 million rows | lists p99 2 s; all p99 10 s; maximum 30 s | 1 s; 4 s | lists p50 0.65 s, **p99 1.07 s**; all p99 1.85 s; maximum 2.5 s | met; 97.8% of the devices meet the lists' goal |
| T2 | A node is killed at 30 s (one shard) | lists p99 5 s; all in 30 s | 2 s | Its 3,505 devices: lists p50 3.6 s, p99 9.1 s; all in 10.8 s. Arrivals: lists p99 2.7 s; all in 6.6 s | **lists missed**; all met |
| T3 | Every node restarts empty first (one shard) | lists p99 3 s; all in 60 s | 1.5 s; 30 s | lists p50 1.5 s, p99 5.3 s; all in 181 s | **missed** |
| T4 | The primary is killed at 30 s (one shard) | nothing lost or duplicated; lists 45 s after the kill | 15 s | Connected devices recover in 10 s, and the last arrival settles 31 s after the kill; lists p99 11 s | met |
| T5 | 500 writes on every device (one shard: 2.5 million) | 0 violations; RSS within the budget; 90% of the peak throughput; all in 150 s | lists p99 10 s | all in 117 s; RSS 6.5 GB; 23,800 writes/s while saturated, which is 91% of the best 10 s (the worst 10 s had 70%); lists p99 62 s | met; throughput only as a mean |
| T6 | Freshness, without the link's delay | p99 100 ms; 2 s during T1 | 10 ms; 250 ms | p99 45 ms (27 to 51 in three runs); 314 ms during T1 | met |
| T7 | A device with the 2 GB share and 500 pending writes | write to screen p99 16 ms plus an fsync; first list 300 ms; 150 MB | 2 ms; 50 ms; 50 MB | See [large sets](#one-device) | met; during the first download, write to screen **missed in one run of three** |
| T8 | First sync of that share | lists in 1 s; 200,000 rows/s | 80% of a bulk insert | See [large sets](#one-device) | met; the goal is missed in two runs of three |
| T9 | Bytes per reconnect | 4 kB unchanged; else 2x the compressed changes | 1 kB; 1.2x | Unchanged: see [large sets](../docs/large-sets.md#measurements). 1.27x and 1.35x in two small storms; 125 kB in T1 | met; **missed** for large sets on a node that has lost its disk |
| T10 | Node CPU per device against Zero | 20x less | 100x | 32x for a new device and 147x for a reconnect ([performance](release-benchmarks-0.4.0.md#version-010-against-zero)) | met; the goal only for a reconnect |
| T11 | Devices settled per second at lists p99 2 s, from 1 to 8 shards | 80% of linear | 95%; 100,000 connections on a node | 45/s on one small shard and 288/s on eight: 80% ([below](#shards)). The connections were not measured | at the threshold |

![Percentiles of T1](images/storm-full.svg)

| Stage of a T1 device's lists, ms | The link alone | Mean | Mean of the slowest 1% |
|---|---|---|---|
| Backoff | 0 | 100 | 142 |
| TCP, TLS and WebSocket | 240 | 265 | 272 |
| Hello, with the backlog, until the node's first frame | 103 | 114 | 171 |
| Push, commit, change stream and checkpoint | 74 | 184 | 535 |
| The device's store | 0 | 12 | 22 |

The slowest 1% send and receive 60 kB, which is 240 ms on their link; the mean is 24 kB.

![Percentiles of the lists in T1 to T5](images/storm-cases.svg)

## Bottlenecks

In T1 the primaries are 30 to 60% busy. **The first bottleneck beyond the target is a node's engine thread**, which maintains its views and
creates its checkpoints. It is up to 60% busy in T1, and 80 to 100% in `storm_sustained.toml`, whose primary is still below 75%. Add nodes. The primary's CPU
follows at 26,000 writes per second, five times T1's rate. Add shards.

- **T2** is bound by that thread. The survivor has the views, but resumes only 450 to 700 devices per second. Those that
  wait for 4 s are refused once, and are the tail. If the killed node relayed the slot, the stream also stalls for 1 to 2 s.
- **T3** is bound by hydration, at 1,800 views per second and node, and then by large sets. Devices reach either empty node, so each
  scans all 43 million rows of its shard's sets, and lists go first. Freshness p99 is 56 s during it.
- **T4** spends 5 s before the promotion, and until 26 s after the kill on the backlogs that queued meanwhile.

## One shard at four times its rate

These workloads send the whole fleet's 333 arrivals per second to one shard: an 8-core primary, one standby, three nodes on 3 cores each,
and four device hosts (nine for the last).

| Workload | Devices that reconnect | Lists p50 | p99 | All, maximum | Writes/s | Bound by |
|---|---|---|---|---|---|---|
| `storm.toml` | 2,000 in 6 s | 1.7 s | 4.3 s | 5.8 s | 14,200 | Waits for the standby and for [a depot's turn](../docs/contributing/pushes.md#scheduling) |
| `storm_cold.toml` | 2,000 in 6 s | 1.6 s | 3.3 s | 4.9 s | 15,500 | |
| `storm_overload.toml` | 2,000 in 6 s | 15 s | 32 s | 33 s | 25,800 | The primary's CPU |
| `storm_sustained.toml` | 20,000 in 60 s | 2.2 s | 17 s | 19 s | 17,900 | The engines' threads |

## Shards

`shard_scaling.toml` gives each shard 2,000 devices, which all reconnect. Its primary and its node have one core each, so
that they saturate before its 8-core device host does. The table has the lists' p99 over all shards.

| Arrivals per second and shard | 1 shard | 2 | 4 | 8 |
|---|---|---|---|---|
| 36 | | | | 1.84 s |
| 40 | 1.21 s | 1.61 s | 1.87 s | 2.27 s |
| 45 | 2.01 s | | | |
| 50, 60, 70, 80 | 2.07 s, 2.40 s, 3.74 s, 2.93 s | | | |

Against 45 on one shard, two and four reach at least 89% of linear, and eight 80%. One shard's p99 is so flat near 2 s that
its limit may be 50, which would make that 72%. CPU per device barely changes: 10 to 12 ms on
the nodes and 19 to 22 ms on the databases. The p99 follows the slowest machine, and the
single shards ran on different ones.

## Method

```sh
# The options of every role in T1 to T5
W="workloads/storm_full.toml --set server.standbys=2 --set server.limits.view_memory_mb=7000"
# Added for one shard, on that shard's seed
--set server.shards=1 --set dataset.devices=10000 --set outage.dispatcher_writes=200000
--set dispatcher.writes_per_s=14 --set check.convergence_timeout_s=150
# Added for T5
--set backlog.distribution=constant --set backlog.mean=500

muster-sim run workloads/freshness.toml                                  # T6, all on one 4-core machine
muster-sim run workloads/smoke.toml --set check.measures_changes=true    # T9: 1.35x
muster-sim run workloads/storm.toml --set check.measures_changes=true --set server.nodes=2 \
  --set dataset.devices=400 --set dataset.full_devices=10 --set dataset.rows=3100000 \
  --set outage.dispatcher_writes=8000 --set outage.reconnect_window_s=60 --set dispatcher.writes_per_s=0.56  # 1.27x
```

The simulator's roles ran on AMD EPYC virtual machines with 4 GiB per core. Their speed varies by up to a factor of
two, and their network is a user-space tunnel with a round trip of 2 to 3 ms.

| Each of 4 shards has | |
|---|---|
| PostgreSQL 18 | An 8-core primary with 8 GB of buffers in huge pages, and two 4-core standbys, of which a commit waits for one. Nodes connect without TLS |
| Two nodes | 3 cores each, on 4-core machines; built with `--profile dist` |
| 10,000 devices | On five 8-core machines, with links of 80 ms and 2 Mbit/s |

- Ten devices of a run store their large sets on disk. The others store their lists on tmpfs and only verify the sets' deltas. In T1 the ten
  settled all their queries in 1.7 s at p50 and 2.5 s at most.
- Every result of 1% of the devices is checked, and P1, P3, P5 and final equality on all: 1.5 million results in T1.
- T2 kills the node that relays the slot. T4 has 8-core standbys, and a script promotes one 5 s after the kill; a cluster manager may take longer to notice.
- Empty nodes are ready 3 s before the window begins.
- T1, T6 and T9 ran on bdc571e, T2 on 7e7517b and T4 on acc9369. T3, T5 and T11 ran on ada4208, with a slot per node. The other storms ran on acc9369 and 7e7517b.
  `journal/full-scale.md` has every other run.

## Large sets

Unless a paragraph says otherwise, the figures are those of version 0.1.0. One tablet's share of the 31-million-row dataset has 9.5 million rows: 560 MiB on the wire and 691 MiB in the store.
Figures are from three runs of a release build on an otherwise idle 32-core AMD EPYC virtual machine, in run order.
A tablet is slower, and none has been measured.

### One device

Over loopback without TLS or a standby, with the store in the operating system's cache. A bare fsync takes 0.3 to 0.4 ms.

`docs/large-sets.md` has the commands.

| | Result | Required | Goal |
|---|---|---|---|
| First sync: lists | 86, 74, 78 ms | 1 s | |
| First sync: sets | 10.6, 11.1, 10.8 s, or at least 855,000 rows/s | 200,000 rows/s | |
| A bare SQLite bulk insert of as many rows | 12.5, 7.2, 5.5 s; the sync has 118, 65, 51% of its rate | | 80%: missed |
| First sync: sets, if the node must build them | 28.7, 18.3, 16.7 s | | |
| First sync: indexes complete | 17.9, 19.9, 16.8 s | | |
| Open to first list, with 500 pending writes | 5.0, 5.3, 4.1 ms; all 30 queries 74, 53, 53 ms | 300 ms | 50 ms |
| Write to screen, fsync included, p99 | 4.2, 3.3, 1.9 ms | 16 ms plus an fsync | 2 ms plus an fsync: met once |
| The same during indexing | 6.8, 7.0, 7.2 ms | The same | |
| The same during the download | 33.5, 5.9, 7.2 ms | The same: missed once | |
| Peak memory | At most 41 MiB; 50 MiB during the first sync | 150 MB | 50 MB |
| Reconnect without changes | 1,556 bytes | 4 kB | 1 kB: missed |
| Reconnect after 7,000 closed jobs | 0.55, 0.52, 0.40 s; 220 kB, or 1.18 times the compressed changes | 2 times | 1.2 times |

The phase `backlog` queues 50,000 notes offline, and times the last 500 writes before each length. This is one run with 3 million rows in the
store, while other work kept the machine at a load average of 58. Peak memory was 229 MiB.

| Pending writes | 500 | 5,000 | 20,000 | 50,000 |
|---|---|---|---|---|
| Write to screen, p50 | 0.8 ms | 0.7 ms | 0.8 ms | 0.9 ms |
| Write to screen, p99 | 5.7 ms | 7.9 ms | 6.3 ms | 2.1 ms |

Each lookup has 500 random arguments per run, and every 25th result is compared with PostgreSQL. A lookup decompresses
every page that may have a match.

| Read | p50, worst run | p99 (5 ms is required) |
|---|---|---|
| Row by key | 0.2 ms | 0.4, 0.7, 0.4 ms |
| Page of 50 rows | 0.6 ms | 1.3, 1.4, 1.1 ms |
| Asset by serial number | 0.5 ms | 1.1, 1.1, 0.9 ms |
| Parts by a word | 1.8 ms | 3.4, 3.3, 2.6 ms |
| Parts by SKU | 1.8 ms | 3.1, 4.7, 1.8 ms |
| History of an asset | 2.6 ms | 4.7, 5.0, 3.7 ms: at the limit |
| Parts by a whole name | 2.7 ms | 5.4, 5.7, 3.3 ms: missed twice |

### Bulk changes

`muster-sim run workloads/NAME.toml` on 16 of the cores: ten tablets with the whole share, at 2 Mbit/s and 80 ms, with TLS
and a synchronous standby. No run had a violation.

| Workload | Last device settled (30 s is required) | Bytes per device | List freshness, p99 (2 s is required) | Its maximum |
|---|---|---|---|---|
| `price_import`: 100,000 prices in one transaction | 11.2, 12.0, 11.4 s | 835 kB | 1.68, 1.86, 1.80 s | 1.71, 2.13, 1.87 s |
| `history_advance`: a month later, in a set that the node must build | 11.3, 12.2, 11.0 s | 170 kB | 77, 33, 35 ms | 126, 92, 112 ms |

Every list of a shard waits while PostgreSQL sends a transaction's rows, about 16 µs for each part. Split a larger import
into several transactions.

`share_download` kills three devices twice, and their node once, during their first download at 100 Mbit/s. In one run on a
busy machine, with `--set server.standbys=0`, they had their lists after 0.7 s and their sets after 85 s, with no violation
in 3,745 results.

## The fault matrix

```sh
muster-sim run-all workloads/faults/*.toml --jobs 3
```

Each workload is a small storm in the simulator: 40 devices that write once a second, half of them reconnecting
within 8 s with a mean backlog of 60, on 3 nodes, over 80 ms and 2 Mbit/s links. A fault begins 3 s into the storm and
lasts 4 s unless stated.

Times are in seconds. *Lists* and *All* are settle times after a reconnect, backoff included; without a fault, lists take about 0.6 s.
*Freshness* is from a dispatcher's commit to a connected device's screen. Each figure is from one run of a release build of e3831f4, which precedes version 0.1.0, on a
32-core machine that other jobs kept overloaded. Read them as upper bounds, and ignore differences under 2 s.
Performance has a lost node, a cold start and a failover with 10,000 devices.

### Nodes

A device dials its next node as soon as its connection closes, and that node already has its views. A silent
node costs more: a connected device waits 5 s for it, and a dialling one 0.3 s. A node's disk holds only caches, so an empty or old one costs the same as a restart.

In the `node_*` workloads all 40 devices reconnect. The `stream_leader_*` ones hit the busiest node. Each has a `relay_*` twin in which the nodes
share one slot, as they do by default; there the stream leader is the node that relays it.

| Fault | Workload | Lists p50 | Lists max | Freshness max | With the relay: lists max | Freshness max |
|---|---|---:|---:|---:|---:|---:|
| Killed | `node_kill` | 0.8 | 1.2 | 0.5 | 1.0 | 0.6 |
| Killed, returns with an empty disk | `node_wipe` | 0.8 | 1.1 | 0.5 | 1.2 | 0.6 |
| Killed, returns with an old disk | `node_restore_old_disk` | 0.8 | 1.3 | 0.5 | 1.1 | 0.6 |
| Paused | `node_pause` | 0.7 | 3.9 | 4.0 | 4.0 | 4.1 |
| Partitioned | `node_partition` | 0.6 | 4.0 | 4.6 | 3.9 | 4.0 |
| Partitioned for 20 s | `node_partition_long` | 0.6 | 6.2 | 5.3 | 6.2 | 5.4 |
| Leader killed | `stream_leader_kill` | 0.6 | 0.7 | 0.7 | 1.0 | 0.2 |
| Leader killed, returns with an empty disk | `stream_leader_wipe` | 0.8 | 1.2 | 0.9 | 1.0 | 0.6 |
| Leader killed, returns with an old disk | `stream_leader_restore_old_disk` | 0.8 | 1.0 | 0.7 | 0.7 | 0.1 |
| Leader paused | `stream_leader_pause` | 0.6 | 4.0 | 4.6 | 1.9 | 4.0 |
| Leader paused for 20 s | `stream_leader_pause_long` | 0.5 | 0.7 | 5.5 | 2.0 | 1.6 |
| Leader partitioned | `stream_leader_partition` | 0.7 | 3.8 | 4.6 | 1.9 | 1.5 |

| Fault | Workload | Lists p50 | Lists max | All max | Freshness max |
|---|---|---:|---:|---:|---:|
| All nodes restart empty, and 5 devices are new and download about 2.5 MB each | `cold_nodes` | 0.9 | 2.4 | 11.5 | 0.3 |
| 130 devices push 500 writes each at once to one small node | `overload` | 8.7 | 18.9 | 19.2 | 0.5 |

On a full disk a node serves lists, and a large set that it must build waits for space.

### The database

While there is no primary, devices keep their lists and queue their writes. After 5 s the lists become `stale`. Each device stays
connected to its node, which holds its pushes until the new primary is there. The cost is the cluster manager's time, plus rebuilding the views if the slots are lost.

Here a killed primary is replaced in about a second, because the development cluster releases its lease at once. A paused or partitioned one is
replaced when Patroni's 20 s lease expires: expect that when a machine dies. One standby of two can fail at no cost. A commit that
fails gives no freshness sample.

| Fault | Workload | Lists p50 | Lists max | Freshness max | PostgreSQL 18 with the relay: lists max | Freshness max |
|---|---|---:|---:|---:|---:|---:|
| Primary killed | `database_primary_kill` | 0.8 | 2.1 | 1.3 | 2.4 | 0.7 |
| Primary killed, returns with an empty disk | `database_primary_wipe` | 0.7 | 1.9 | 0.7 | 1.1 | 0.2 |
| Primary killed, returns with an old disk | `database_primary_restore_old_disk` | 0.7 | 2.1 | 1.6 | 1.7 | 0.4 |
| Primary paused for 35 s | `database_primary_pause` | 19.2 | 23.1 | 7.0 | 24.1 | 0.6 |
| Primary partitioned for 35 s | `database_primary_partition` | 20.3 | 24.2 | 0.2 | 24.0 | 0.2 |
| Standby killed | `database_standby_kill` | 0.6 | 0.7 | 0.1 | 0.7 | 0.1 |
| Standby killed, returns with an empty disk | `database_standby_wipe` | 0.6 | 0.8 | 0.1 | 0.7 | 0.1 |
| Standby killed, returns with an old disk | `database_standby_restore_old_disk` | 0.6 | 0.9 | 0.2 | 0.7 | 0.0 |
| Standby paused | `database_standby_pause` | 0.6 | 0.7 | 0.1 | 0.7 | 0.1 |
| Standby partitioned | `database_standby_partition` | 0.6 | 0.7 | 0.1 | 0.7 | 0.1 |
| One shard loses its primary and the other a node | `shards` | 0.7 | 1.2 | 0.4 | 1.0 | 0.1 |
| A 100,000-row transaction, with 100 devices | `bulk_transactions` | 1.7 | 6.2 | 2.4 | 4.5 | 1.4 |
| A transaction open for 20 s while views are built | `open_transaction` | 0.8 | 0.9 | 0.3 | 0.9 | 0.0 |

After a restore from a backup, devices push their lost writes again once an operator has declared it.

### Devices and links

The `devices_*` faults hit half of the devices, and the times include the 4 s for which those are down. A wiped device
downloads everything again, and the writes that were only on its lost disk are lost. On a full disk, `mutate` fails and the lists stay.

| Fault | Workload | Lists p50 | Lists max | All max | Freshness max |
|---|---|---:|---:|---:|---:|
| Killed | `devices_kill` | 0.6 | 5.0 | 5.0 | 4.8 |
| Killed, returns with an empty disk | `devices_wipe` | 0.6 | 6.0 | 15.0 | 1.5 |
| Killed, returns with an old disk | `devices_restore_old_disk` | 0.7 | 5.0 | 5.0 | 4.7 |
| Paused | `devices_pause` | 0.6 | 4.9 | 5.2 | 4.0 |
| Partitioned | `devices_partition` | 0.7 | 4.7 | 4.7 | 3.8 |
| Connections reset every 3 s on average | `disconnects` | 0.6 | 1.1 | 1.1 | 0.8 |
| A fifth of the replies lost | `lost_replies` | 0.5 | 0.7 | 0.7 | 0.9 |
| Connections go silent every 10 s on average | `half_open` | 0.6 | 9.2 | 9.2 | 5.6 |
| The application reports the link's loss and return | `reported_outage` | 0.5 | 0.5 | 0.5 | 0.1 |
| Clocks wrong by up to 30 days | `wrong_clocks` | 0.6 | 0.6 | 0.7 | 0.0 |

### Four faults in one storm

`storm_faults.toml` has 1,000 devices that store everything, 3.7 million rows, resets and lost replies. In a 40 s storm it
kills the busiest node, a tenth of the devices and the primary, and brings a node back with an old disk.

It passes: all 424,203 shown results were checked, with no violation and no unsettled device. That is one run of 73ef380 on PostgreSQL 18, with
the servers on one 8-core machine and the devices on three others. The devices need those machines: sharing an overloaded one, they missed the deadline.

| | p50 | p99 | Maximum |
|---|---:|---:|---:|
| Lists after the outage | 0.7 | 1.8 | 3.7 |
| Lists after a lost connection | 0.5 | 0.9 | 1.4 |
| Freshness | 0.02 | 0.7 | 2.5 |

## The promise check

These figures are from version 0.1.0 and its check, which did not yet judge each row over time. Four runs on one machine, with PostgreSQL 15 and 18 and with and without the relay, checked 381,753 results.
One run on 11 virtual machines of 2 cores checked 364,803, in two deployments of 16 devices that shared the machines and these faults.
None has a violation.

The figures are the longest time from a saved write to its confirmation, on the four devices that never go offline by themselves. They
include the fault, and Patroni's 20 s lease if it hits the primary. The machines' network is tunnelled, and their processors differ.

| Fault | Lasts, s | PostgreSQL 15 without the relay, s | PostgreSQL 18 with it, s |
|---|---:|---:|---:|
| Power loss of every device | 3 | No write was pending | No write was pending |
| Power loss of a node | 6 | 0.1 | 0.1 |
| A node paused | 10 | 5.9 | 1.6 |
| A node partitioned | 10 | 0.1 | 5.2 |
| A node's machine replaced | 46 | 1.0 | 4.4 |
| Packets from the nodes to the devices lost | 8 | 9.2 | 9.6 |
| Packets from one node to the others lost | 8 | 0.3 | 1.7 |
| Packets from the database to two nodes lost | 8 | 5.5 | 3.4 |
| Power loss of the primary | 26 | 27.8 | 26.1 |
| The primary paused | 30 | 37.9 | 24.1 |
| The primary, a node and a quarter of the devices partitioned from the rest | 35 | 34.7 | 35.4 |
| Packets from the primary to its standbys and etcd lost | 30 | 27.7 | 31.0 |
| A standby's machine replaced | 47 | 0.6 | 0.9 |
| Power loss of the database, the nodes and the devices | 8 | 26.6 | 11.9 |

## Failover of a local cluster

| Fault | Writes resume after | The member rejoins after |
|---|---|---|
| The primary's processes are killed | 0.5 to 2.1 s | 5 to 7 s |
| The primary is paused | 22 to 23 s | 9 to 12 s |

Measured with an empty database on the same machine, on PostgreSQL 15 and 18: eight kills and four pauses, from the fault to the next
commit, and from the restart until the member is a voter. A pause waits for the leader's lease, which Patroni does not allow below 20 s.
After a kill, the supervisor knows that the member is gone and releases the lease. A separate machine that fails has no such supervisor, so expect
the longer time there.

## Pushes

The command is `cargo run --release -p muster-postgres --example push_benchmark -- wicklow --lognormal --backlog 200 --cpus 0-3`.
Each figure is the median and range of three runs of version 0.1.0 with PostgreSQL 15, on a 32-core AMD EPYC virtual
machine that was idle unless stated.

| Arguments | Mutations/s |
|---|---|
| Those above | 28,255 (25,362 to 28,301) |
| `peer --rows 2000000 --devices 100 --lognormal --backlog 500 --cpus 0-3` | 49,542 (47,611 to 49,565) |

| Switch | Figure | Default | Switched off |
|---|---|---|---|
| Set-based statements (`--loop-nodes 1`) | Push CPU per mutation, in simultaneous runs on a busy machine with `--connections 4` and no `--cpus`, µs | 92 (90 to 99) | 98 (97 to 103) |
| Relay (`--own-slots`) | Decoding CPU per mutation with `--nodes 3`, µs | 15 (13 to 15) | 49 (48 to 53) |
| | The stream's longest delay when the first node dies at 4,900 mutations/s, ms | 573 (211 to 596) | 59 (49 to 63) |
| | The same at 13,400 mutations/s, ms | 1,500 (1,500 to 1,600) | 51 (45 to 173) |

The last two rows use `--rate 30 --nodes 3 --kill-after-ms 28000 --barrier-interval-ms 20 --cpus 0-7`, the second with `--backlog 500` and without
`--lognormal`. On PostgreSQL 18 the delay is 309 ms (204 to 341) at 11,300 mutations/s, with `--rows 2000000 --backlog 400`, on a busy machine and
with the data on tmpfs.
