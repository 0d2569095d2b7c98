# The cost of the correctness fixes

The fixes since release 5416902 double the time of a Wicklow storm. The `peer` application, which has no triggers, is as fast as before.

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
