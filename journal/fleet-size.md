# A fleet on one machine

## Problem

A light device took 6 MB, and 4,000 of them used over 70% of 15 cores in a storm, which made its times invalid. The goals were 2 MB, half the
CPU, and a checked storm of 20,000 devices in 15 minutes. **All three were missed.**

## Result

`storm.toml` with 5 million rows, 20,000 dispatcher writes and a sample of 0.5%, on an idle 32-core AMD EPYC. The nodes had 9 cores, the database 8
and the devices 15. Each column is one run, with no violation. The last also has the holds of the display rules.

| | 0.3.0 | The first five changes below | All |
|---|---|---|---|
| Memory per light device, MB | 6.0 | 3.1 | 2.8 |
| Devices' CPU, s | 191 | 133 | 139 |
| Share of their cores | 83% | 73% | 77% |
| `device` stage, mean, ms | 735 | 39 | 21 |
| Lists p50 and p99, s | 2.9, 11.3 | 1.9, 9.7 | 1.2, 9.3 |

The memory of 0.3.0 is that of a process that also had full devices.

## Changes

These were measured with the first 400 devices of that storm on a busy machine, where equal runs took 20 and 25 s of CPU. So a gain is a share of
the profile's samples, or bytes from heaptrack.

| Change | Gain |
|---|---|
| A result is logged from the chunks that differ, and a shared row is hashed once | Logging fell from 18% of the samples to 7% |
| The devices of a process share their confirmed rows | A process of light devices went from 4.7 to 3.1 MB per device. Decoding a checkpoint fell from 4.4% to 2.3% |
| A light device's step needs no blocking thread | 38 threads per process became 10. Not measured apart |
| No WAL for the confirmed data | 1 MB of tmpfs per device. Commits fell from 7.5% to 3%, but the journal in memory takes 3% |
| A membership's vector gives back the capacity of the changes that it was collected from | At most 278 kB, also on real devices |
| SQLite has no allocation statistics, little lookaside and no pages in advance; 64 devices per thread; an index is not touched if a row keeps its hashes | Only together, in the last column above |

## Wrong guesses

- **SQLite's `soft_heap_limit` would make the connections share one cache.** That needs `SQLITE_ENABLE_MEMORY_MANAGEMENT`, which the bundled build lacks.
- **Huge pages would save CPU.** A process took 9.6 s with them and 9.4 s without, and 250 kB more per device.
- **The allocator keeps freed memory.** `MIMALLOC_PURGE_DELAY=0` saved 60 kB.

## What is left

No function has over 8% of the samples. Nearly every checkpoint changes rows of a depot's stock list, and each device patches, stores and indexes
them with cold caches. Of its memory, SQLite has 0.8 MB, the map of its queries 0.2 MB, and the pending writes and the lists' own indexes most of the rest.

## 20,000 devices

`storm_minute.toml` ran twice on that machine, and neither run finished its check. The first was stopped at 660 s:

| Phase | Ends at, s |
|---|---|
| Seeding, and starting the servers | 66 |
| First sync | 161 |
| Backlogs | 246 |
| The dispatchers' writes | 338 |
| The storm, which the servers decide at about 7,000 writes a second | 508 |
| Convergence | 561 |
| Saving the history, reading the logs, and copying the database on disk | 633 |

It used 110 GB of memory, of which 29 GB were shared memory and tmpfs. The second run had the copies on tmpfs, was stopped at 870 s, and left no log.
Not tried: giving the devices all cores until the window, and more dispatchers during the outage.

## 1,000 device hosts

Every device host had opened up to 16 connections to the primary, copied the logs of all others, and started a replay database. Now machine 0
publishes the fleet and the catalog, the backlogs reach the dispatcher through the machines' exchange, five hosts check, and five probe at a time.

1,001 `muster-sim machine` processes on one busy 32-core machine, in a debug build, ran the test application `tickets` with one device per host:
10,000 writes, 18,998 checked results and no violation, in 69 s and 16 GB. The probes took 10 s of it. That is one run, and its settle times say nothing.

## Freshness in a stalled run

With the only standby paused for 8 s and every device reconnecting, the maximum was 420 ms. Commits counted only if COMMIT had returned within the
dispatcher's timeout, and only on settled devices. Counting the others, on connected devices, gave 748 ms, because a stalled node welcomes no device.
Counting from the end of a device's outage gave 8,183 ms.

## Stale devices at the end of a run

One run in three of this storm had ended with a few connected devices whose queries were all `stale`. It did not happen in these three runs. By reading, a
device could wait for seconds behind the closing stores of its process, and get no confirmation. All now log their final results first. That cause is not proven.
