# The device's CPU and memory

## Problem

After the display rules were rewritten, the lists' p99 in the README's storm went from 1,788, 1,739 and 1,587 ms to 2,533, 2,292 and 2,148 ms,
and the device stage of the slowest 1% from about 870 to 1,600 ms. A light device took 9 to 11 MB, and opening a store with 50,000 pending writes took 4 to 16 s.

Unless a section says otherwise, the figures are single runs on a shared 32-core machine at load averages of 50 to 140. The *small storm* is `storm.toml` with
200,000 rows, 100 devices in one process, one node and 50 arrivals in 1 s.

## The storm's tail

I suspected the retained rows and the store's commits. The profile had no sample of note in storing retained rows. With 500 writes on each of 12 devices,
`Display::refresh` had 42% of the process's samples and SQLite 9%.

The log of the slowest device showed why. Its first checkpoint already had all 500 verdicts, but named only 14 of the 30 queries. The others needed a summary or a fetch, and came
over eight more checkpoints. Until then each was behind the rejections, so it decided every written row again at each checkpoint, for results that lasted 50 ms.

| Option | Outcome |
|---|---|
| Decide again only the rows whose evidence changed | Not built. The first decision behind the rejections is the most expensive one, and it would remain |
| Have the node hold the checkpoint | Not built. The device already merges checkpoints while it waits for a large set |
| The device merges checkpoints until they name every list that shows a backlog, for at most 1 s | Chosen. The slowest device's stage in the small storm went from 943 and 1,306 ms to 317 ms. That run also had the memory changes below |

A list that misses the second is not awaited again until it is confirmed, so a locked table delays the other lists once. The threshold of 16 writes was not tuned.
The simulation found that a large set could be stored ahead of the waiting lists, so its confirmation now waits with them.

## Memory

| Change | Gain |
|---|---|
| A confirmed row keeps its entry encoded beside its sort key, in one allocation. It is decoded when a write or `get_values` reads it | About 170 bytes a row by heaptrack. A 4,000-row list had 3.2 MB |
| SQLite's cache is 128 KiB per file and not 1 MiB. The operating system caches the same pages | Up to 1.75 MB, by calculation |
| Both, in the small storm | 8.7 and 8.6 MB per device became 5.5 MB |

The small storm overstates a device, because its regional sets are small enough to be lists: it has about 13,000 rows in memory.
Its store adds 2.9 MB of tmpfs, of which 1.4 MB is the two logs. A shorter log would cost real devices more fsyncs, so it stays.

## Opening a long log

`cargo bench -p muster-device --bench pending_writes -- 20000`, as CPU samples of all three openings at 199 Hz.

| Change | Loading the log | First results |
|---|---|---|
| Before | 598 | 3,324 |
| A replay skips an image that repeats the previous one, and a query that is loaded as evidence is not loaded again when it opens | 496 | 2,895 |
| An evaluation caches at most 512 unused rows, and decides its roots in the order of the log | not affected | 1,922 |

Opening is still linear in the log times the queries on its tables: each query replays each written row. Sharing the replayed rows between queries was not tried.

## On an idle machine

The README's storm (1 million rows, 400 full devices, 200 arrivals in 1 s), alternately on 32 cores. The candidate is the content of e009ee4, so it also has the new transports and partitions.
The second pair waited for the host's CPUs. Every run had 0 violations.

| | 4f7e059 | Candidate |
|---|---|---|
| Lists p50, ms | 1,212, 1,224, 974 | 1,039, 970, 916 |
| Lists p99, ms | 2,741, 2,168, 1,664 | 2,334, 2,088, 2,094 |
| Lists maximum, ms | 2,883, 2,252, 1,763 | 3,115, 2,486, 2,667 |
| Device stage of the slowest 1%, ms | 1,267, 1,031, 856 | 1,379, 1,679, 1,671 |
| Devices' CPU, s | 23.4, 24.2, 18.6 | 22.9, 20.3, 20.5 |
| Wire bytes per reconnect | 35,108, 34,821, 33,837 | 34,668, 35,266, 34,016 |
| Memory per full device, MB | 17.3, 16.1, 16.7 | 11.1, 11.0, 10.9 |

The p99 is inside the old range, but only because the handshakes got shorter: the device stage did not fall as it did in the small storm. That storm was not profiled, and the display rules changed in between.
The next things to look at are lists that miss the second, the wait for a blocking thread and for fsync, which the stage includes, and the smaller SQLite cache.

| On the same machine, with 1.3 million rows in the store | |
|---|---|
| Write to screen during the download, p99 | 6.4, 7.1, 5.4 ms; the maximum was 20 ms |
| That download, with a write every 20 ms | 289,000 (the node built the sets), 429,000 and 467,000 rows/s. The effect of the smaller cache on it was not measured |
| Write to screen at 500, 5,000, 20,000 and 50,000 pending writes, p99, one run | 1.1, 0.8, 0.8, 0.9 ms |
| Opening 50,000 pending notes, part usages and follow-up jobs, on tmpfs, one run | 1.2, 1.7, 5.8 s |

## A row that a restart dropped

A row that the log alone admits is not stored. If a later write made it undecided, it was stored as retained, in the other file and after the write's commit.
A crash in between dropped it, and so did any such write while the query was closed.

| Option | Outcome |
|---|---|
| Store the retained rows in the write's transaction | Not built. A failed commit would have to undo the overlay, and closed queries would still lose the row |
| Store every admitted row | Not built. It adds a second fsync to most writes |
| Store the last write that each query showed, and compute that result again when it opens | Chosen. A write stores nothing more |

My first version replayed the last write on retained rows that already reflected it, which dropped rows of derived queries. The retained rows now name their last write.

## The same storm on 620bc63

Three alternating runs with 400 devices in one second, all with 0 violations. The median device is faster, and the tail and the first sync are slower.

| | 4f7e059 | 620bc63 |
|---|---|---|
| Lists p50, ms | 1,216, 1,046, 1,099 | 993, 930, 899 |
| Lists p99, ms | 2,132, 1,649, 1,699 | 2,446, 1,915, 1,875 |
| Lists maximum, ms | 2,170, 1,727, 1,878 | 3,064, 2,435, 2,390 |
| Device stage of the slowest 1%, ms | 905, 895, 1,028 | 1,404, 1,404, 1,423 |
| Node CPU per device, ms | 27.6, 24.2, 23.8 | 26.6, 26.5, 27.7 |
| Memory per device, MB | 16.3, 16.4, 16.4 | 11.2, 11.1, 10.9 |
| First sync, s | 11.9, 8.7, 9.1 | 13.3, 13.5, 13.0 |

## Finding the tail

A trace of every frame showed that the device with the longest backlog (461 writes) used only 43 ms of CPU in a development build. So the
suspicion of the overlay was wrong. Its checkpoint had 52 kB, above the limit of 32 kB, and was split into 14 transfers that took four more
round trips. `transports.md` has that fix.

The mean device stage then stayed at 420 to 500 ms, as in 4f7e059. `vmstat` showed up to 83 threads waiting for the disk. One run per variant, on c05f3dc:

| Variant | Device stage, mean | Lists p99 |
|---|---|---|
| Unchanged, twice | 481, 500 ms | 1,751, 1,851 ms |
| A cache of 1 MiB | 534 ms | 1,827 ms |
| No reserve file (this run waited for its host) | 577 ms | 2,150 ms |
| **SQLite copies its WAL after 8 MB instead of 1 MB** | **97 ms** | **1,155 ms** |

A reconnect's commits rewrite the same scattered pages, and nearly each one made SQLite copy them into the file before the result was shown.
A download still copies after 1 MB of new pages, so that a write does not wait longer. Here 400 devices share one disk, so a tablet gains less.

Each row below is three runs, alternately with 4f7e059, all with 0 violations. The changes within a row were not measured apart.

| Changes | Lists p99, ms | 4f7e059 | Device stage of the slowest 1%, ms | 4f7e059 |
|---|---|---|---|---|
| The checkpoint stays whole and is smaller; checkpoints that arrive together or answer one backlog are stored once; the key index decodes no row | 1,621, 1,591, 1,886 | 1,802, 1,859, 1,721 | 1,096, 911, 864 | 852, 944, 1,054 |
| Also the longer WAL, and the node's changes until then | 857, 948, 597 | 2,559, 1,795, 1,761 | 39, 55, 36 | 1,130, 768, 882 |

## The first sync

About half of a simulated device's work on large sets is the simulator's checksum of their rows, which decoded each row twice. With one decoding, the
first sync of 400 devices went from 13.0 to 13.5 s to 10.1 to 12.2 s in nine runs. 4f7e059 took 8.0 to 12.0 s in the same pairs.

One device with 1.3 million rows (`measure_share`, sets already built), on the second row's machine, still with the cache of 128 KiB:

| | 4f7e059 | Candidate |
|---|---|---|
| Lists current, ms | 58, 79, 70 | 114, 102, 108 |
| Rows/s | 782,000, 796,000, 601,000 | 631,000, 729,000, 537,000 |
| Rows/s with a write every 20 ms | 641,000, 607,000, 531,000 | 449,000, 483,000, 404,000 |

A store with a reserve therefore has the cache of 1 MiB again. By reading, the lists wait for the first filling of the 4 MB reserve.

## The last comparison

`git show 5416902:docs/performance.md` has three alternating runs of 4f7e059 and 092ab24, all with 0 violations. The second pair waited for its host's CPUs.

| | 4f7e059 | 092ab24 |
|---|---|---|
| Lists p99, ms | 1,913, 1,800, 1,928 | 563, 799, 830 |
| Lists maximum, ms | 1,941, 1,821, 2,228 | 757, 825, 860 |
| Device stage of the slowest 1%, ms | 1,010, 979, 901 | 26, 32, 36 |
| Devices' CPU, s | 20.4, 21.6, 20.7 | 13.0, 14.6, 12.8 |
| One device's download with a write every 20 ms, rows/s | 557,000, 389,000, 580,000 | 592,000, 402,000, 539,000 |
| Those writes, p99, ms | 6.7, 7.3, 6.2 | 6.5, 9.5, 7.1 |

The cache took the download from 8 to 19% below 4f7e059 to 2 to 7% below it, and costs 1.6 MB per device. The first lists are still 16 to 51 ms
later. Filling the reserve after them was not tried.

The slowest 1% now spend 170 ms on two round trips, 450 to 620 ms on the push and its checkpoint, and 30 ms on the device. By calculation, the
longest backlog's 23 kB up and about 27 kB down take 200 ms at 2 Mbit/s, and its statements 55 ms, so the floor is about 0.45 s.
