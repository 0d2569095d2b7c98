# The cost of the correctness fixes

The fixes since release 5416902 make a Wicklow storm take 2.2 times as long, backlogs of 500 writes 2.5 times, and a write on the device 2.4 times,
by the medians. The `peer` application, which has no triggers, is as fast as before.

The storm and the backlogs were [repeated on 3d0c947](#a-storm-on-one-machine), with 0 violations: 2.9 and 2.6 times. That commit's two undisturbed runs
are close to the times below. The storm's ratio rose because 5416902 was faster on that machine. The peer workloads and the single device were not repeated.

## Method

5416902 and 1516cc1 ran alternately, three times each without a warm-up, on an otherwise idle 32-core AMD EPYC virtual machine with 128 GiB,
PostgreSQL 15, fsync and a synchronous standby. A cell has the runs in order. Every completed run passed with 0 violations. The fixes were not
measured apart, so each cause is inferred. The machine's CPUs waited for their host for 3, 20 and 5 s in all during the rounds of 5416902, and for
58, 8 and 3 s during those of 1516cc1.

```sh
cargo build --release -p muster-sim
STORM="workloads/storm.toml --set outage.dispatcher_writes=4000 --set outage.reconnect_window_s=1
  --set outage.tail_s=5 --set server.has_relay=true --set check.sample_fraction=0.1
  --node-cpus 0-5 --database-cpus 6-13 --device-cpus 14-31 --devices-per-process 20"
target/release/muster-sim run $STORM --set dataset.rows=1000000 --set dataset.devices=400
for name in cold reconnect push; do
  target/release/muster-sim run workloads/peer_$name.toml --node-cpus 0-3 --database-cpus 4-7 --device-cpus 8-31
done
```

## The storm

200 of 400 devices reconnect with 12,025 writes.

| | 5416902 | 1516cc1 |
|---|---|---|
| Lists, p50, ms | 417, 381, 334 | 755, 988, 865 |
| Lists, p99, ms | 883, 942, 682 | 1680, 1947, 1930 |
| All queries, p99, ms | 997, 1052, 792 | 1688, 1959, 1940 |
| Freshness, p99, ms | 154, 87, 71 | 42, 63, 59 |
| Mutations/s | 7791, 7231, 8118 | 4501, 4097, 4092 |
| Bytes per reconnect, with TLS | 25793, 25703, 25962 | 25942, 26911, 26759 |
| Node CPU per device, ms | 26.5, 31.1, 28.8 | 49.9, 52.0, 49.6 |
| Database CPU, s | 8.9, 9.1, 8.2 | 15.3, 17.3, 16.6 |
| Devices' CPU, s | 12.8, 14.3, 13.0 | 15.3, 16.1, 15.1 |
| Largest node, MB | 736, 1027, 829 | 847, 882, 541 |
| Memory per device, MB | 12.8, 12.8, 12.8 | 13.1, 13.2, 13.2 |

The probable cause is [the transaction per exclusive write](bugs/writes-observe-a-shared-transaction.md): every update of `jobs` fires a trigger. Each
such write waits for its own commit, and each node receives it as a transaction of its own.

## The peer workloads

| | | 5416902 | 1516cc1 |
|---|---|---|---|
| `peer_cold` | p50, ms | 849†, 820, 793 | 699, 823, 734 |
| | p99, ms | 1485†, 1192, 1144 | 1046, 1197, 1052 |
| | Node CPU per device, ms | 3.76, 3.17, 3.13 | 2.89, 3.16, 3.00 |
| | Node memory, MB | 263, 269, 265 | 271, 273, 267 |
| | Memory per device, MB | 34.2, 34.6, 34.7 | 36.5, 36.5, 36.4 |
| `peer_reconnect` | p50, ms | 206†, 200, 187† | 166†, 179, 170 |
| | p99, ms | 303†, 311, 258† | 264†, 287, 269 |
| | Node CPU per device, ms | 0.91, 0.82, 0.83 | 0.88, 0.90, 0.85 |
| | Database CPU, s | 0.07, 0.07, 0.06 | 0.19, 0.26, 0.23 |
| `peer_push` | p99, ms | 979, 1266, 1086 | 1007, 1060, 1091 |
| | Mutations/s | 50937, 39445, 45690 | 49647, 47110, 45553 |
| | Node CPU per device, ms | 13.7, 16.1, 16.3 | 14.5, 16.9, 15.2 |

† The simulator marked the times as invalid, because the devices exceeded 70% of their cores.

I did not find which fixes add the devices' memory and the database's CPU in a reconnect. The comparison with Zero has better figures for version 0.1.0:
2.6 ms, 0.66 ms and 51,200 mutations/s. 5416902 misses them too, so these fixes are not the cause. That comparison also had the `dist` profile.

## Long backlogs

This section and the next compare 5416902 with the later commit 48d09cc, in the same way on another such machine, whose CPUs waited under 0.3 s per round.
40 devices reconnect with 500 writes each, by [this command](#long-backlogs).

| | 5416902 | 48d09cc |
|---|---|---|
| Lists, p50, ms | 725, 913, 968 | 2099, 2147, 2452 |
| Lists, slowest device, ms | 909, 1218, 1150 | 2386, 3051, 2856 |
| All queries, slowest device, ms | 997, 1319, 1247 | 2403, 3060, 2865 |
| Mutations/s, including the second of arrivals | 10615, 9335, 9457 | 6103, 5011, 5328 |
| Node CPU per device, ms | 43, 49, 55 | 217, 264, 274 |
| Database CPU, s | 4.4, 5.1, 5.3 | 19.0, 20.3, 22.0 |
| Devices' CPU, s | 2.7, 3.0, 3.0 | 4.1, 5.2, 5.0 |

The probable cause is again the transaction per exclusive write. The standby was on the same machine, and [slower commits cost far more](bugs/slow-commits-delay-trigger-backlog.md).

A first attempt gave 122 of the storm's 400 devices such backlogs. My own timeout interrupted five of its six runs before their reports, including all three of 1516cc1.
The third run of 5416902 finished: lists in 2.32 s at p50 and 4.72 s at p99.

## One device

```sh
DATA=$(mktemp -d); chmod 755 $DATA
muster dev examples/wicklow --data-directory $DATA --set rows=2000000 --set devices=400 --set regions=2 \
  --set depot_size_zipf=0.5 --set seed=2 &     # A release build. Wait until it prints "ready".
TOKEN=$(muster token --data-directory $DATA --subject t1 --claim technician_id=1 depot_id=1 region_id=1)
for arguments in "download a.db" "download b.db" "reopen b.db"; do
  cargo run --release -p muster-client --example measure_share -- \
    $arguments ws://127.0.0.1:7470 "$TOKEN" "$(jq -r '.database_urls[0]' $DATA/cluster.json)"
done
```

The device has 355,958 rows, without TLS or a standby. I recorded the first download only until its sets were current, and `reopen` only until its writes.

| Times in ms | 5416902 | 48d09cc |
|---|---|---|
| First download, which builds the sets: lists | 174, 210, 217 | 202, 209, 190 |
| First download: sets | 803, 913, 798 | 847, 793, 752 |
| Second download: lists | 91, 99, 113 | 101, 98, 98 |
| Second download: sets | 308, 343, 333 | 344, 327, 319 |
| Second download: indexes | 441, 476, 486 | 480, 480, 475 |
| Opening with 500 pending writes: first list | 9.6, 10.7, 8.3 | 9.2, 10.0, 14.6 |
| Opening: all 30 queries | 70, 63, 61 | 65, 66, 81 |
| A bare fsync, p50 | 0.29, 0.30, 0.29 | 0.21, 0.20, 0.31 |
| Write to screen, p50 | 0.62, 0.69, 0.64 | 1.55, 1.27, 1.82 |
| Write to screen, p99 | 0.82, 1.18, 0.91 | 2.12, 1.75, 2.88 |

The first sync is unchanged at this size. The probable cause of the slower write is [its four fsyncs in place of one](bugs/damaged-log-dropped-saved-writes.md), so a slower disk adds more.

## A storm on one machine

```sh
muster-sim run workloads/storm.toml --set dataset.rows=1000000 --set dataset.devices=400 \
  --set outage.dispatcher_writes=4000 --set outage.reconnect_window_s=1 --set outage.tail_s=5 \
  --set server.has_relay=true --set check.sample_fraction=0.1 \
  --node-cpus 0-5 --database-cpus 6-13 --device-cpus 14-31 --devices-per-process 20
```

In this storm, 200 devices reconnect within one second with 12,025 pending writes. 0.2.0 and commit 3d0c947
of 0.3.0 ran alternately, three times each, with the `release` profile and PostgreSQL 15 on one 32-core AMD EPYC
virtual machine. All processes share its disk. A cell has the three runs. In the latter's third, the machine's CPUs waited 259 s for their host.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| Lists settled, p50 | 0.51, 0.34, 0.33 s | 0.97, 0.68, 1.65 s |
| Lists settled, p99 | 1.04, 0.63, 0.64 s | 1.89, 1.72, 3.97 s |
| All queries settled, p99 | 1.14, 0.77, 0.77 s | 1.91, 1.73, 3.98 s |
| Bytes per reconnect, with TLS | 25, 26, 26 kB | 27, 26, 30 kB |
| Node CPU per device | 24, 30, 26 ms | 43, 40, 58 ms |
| Memory per device | 12.8, 12.8, 12.9 MB | 13.1, 13.1, 13.2 MB |

The probable cause is that Wicklow's updates of jobs fire triggers, so [each commits alone](../docs/contributing/pushes.md).

## Long backlogs

```sh
muster-sim run workloads/storm.toml --set dataset.rows=250000 --set dataset.devices=40 \
  --set outage.device_fraction=1.0 --set backlog.distribution=constant --set backlog.mean=500 \
  --set outage.dispatcher_writes=400 --set outage.reconnect_window_s=1 --set outage.tail_s=0 \
  --set check.sample_fraction=0.1 --node-cpus 0-5 --database-cpus 6-13 --device-cpus 14-31
```

Here 40 Wicklow devices reconnect with 500 writes each. The method is that of the storm above.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| The slowest device's lists settled | 0.91, 1.08, 1.02 s | 2.67, 2.39, 3.19 s |
| Bytes per reconnect, with TLS | 67, 79, 71 kB | 116, 110, 127 kB |
| Node CPU per device | 46, 48, 46 ms | 189, 186, 207 ms |
| Database CPU | 4.4, 4.6, 4.4 s | 18.1, 15.7, 19.3 s |

## 0.5.0

S1 with seed 1, on c9691df8 and 1893452f alternately, on an otherwise idle 32-core AMD EPYC machine. Every run applied 113,311 writes, rejected 6,572 and had no violation.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Lists at p99, ms | 2,164, 1,012, 689 | 4,699, 4,403, 3,437 |
| Lists at p50, ms | 858, 567, 374 | 1,271, 1,621, 1,228 |
| Database, CPU seconds | 46.9, 48.1, 44.6 | 72.3, 71.0, 66.1 |
| Nodes, CPU seconds | 35.9, 40.1, 39.2 | 42.1, 41.2, 40.5 |

The fixes were not timed apart, and nothing was profiled. The suspect is the bookkeeping of [the rule for dependent writes](dependent-write-rule.md), which now
reaches Wicklow's writes: a basis in each push, the observation of writes with triggers, and a row in `device_commits`.
