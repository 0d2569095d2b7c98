# The warm storm outside the primary

## Problem

With a primary that is not saturated, the lists' p99 was 0.62 to 0.71 s. Up to 62% of the devices were asked for summaries, and a device cost the nodes about 20 ms.

All figures are from a shared 32-core machine at load averages of 70 to 220, with a temporary trace of each device's frames, unless a section says otherwise. So they are medians and counts, and not
a p99. Every run had 0 violations.

## Summaries

The suspect was right. A placement that changes during the first sync moves a connected device only after 60 s, so a device that goes offline earlier returns to another node than it left.
It used up the count of the devices that this node had seen leave, and the version was dropped before its own devices were back.

A version stays for 5 minutes after the last device has resumed from it. `storm.toml` with 1,500 devices, three nodes and 750 arrivals in 18 s:

| | Before | After |
|---|---|---|
| Devices that sent the stock list's summary of 21 kB | 7 of 63 sampled by their uploads, all after the 7th second | 0 of 750, in two runs |
| Devices that were asked for any summary | Not traced | 2 in each run |

| Option | Verdict |
|---|---|
| Never drop a version that has been resumed from | Each private view would keep up to four old versions for good |
| Keep it only in views with several subscribers | The first device on a view's second node is its only subscriber |
| Remember a device's summary for others with its digest | Not built. It would help empty nodes, where a depot's devices all send the same 21 kB |

**That is only one of two causes.** In T14 on separate machines with this change, 35% of the devices still had a summary's bytes in their upload. The share was 33 to 36% in every 5 s,
where it had grown with time. Of 400 groups of 50 consecutive devices, 186 had next to none and 65 nearly all. I infer that whole depots returned to a node that none of their devices had left: they had its
URL from `Nodes`, and the outage began within the 60 s before their move. No run was traced. The next thing to try is to keep a device's own node first in `Nodes` until it moves.

`bugs/retained-versions-exceed-node-memory.md` has how these versions are counted.

## The longest backlogs

The p99 is the backlogs of about 370 writes. Their three stages ran one after another, while the other two resources were idle. For 500 writes:

| Stage | Time |
|---|---|
| The TCP handshake, and one round trip | 160 ms |
| Upload of 30 kB | 120 ms, in the first flight, without a further round trip |
| Execution, which began with the last byte | 55 ms at best; 200 to 300 ms here |
| From the commit to the checkpoint | 20 to 50 ms |
| Download of 20 kB, of which 10 are others' changes from before the connection | 80 ms |
| The device's commit | 30 ms or more |

**Wrong guesses.** The bases and the other dependencies are only 3% of a push. Superseded checkpoints and large sets came before the verdicts only when the backlog took over 1 s.
No timer is on the path: a checkpoint with the last verdict is not paced.

Three changes overlap the stages. They were not measured apart, but the first does nothing below 160 writes, so the second row is the other two.

1. A device divides the last 160 to 500 writes into pushes of 128. The database runs one while the link carries the next.
2. While at least 96 writes are undecided, the node sends a checkpoint at once, and another after each further 96. The device already merged such checkpoints. Large sets still wait, or their window would be ahead of the last checkpoint.
3. The dictionary covers all those pushes. A device finds the node's by its hash among its prefixes.

Two nodes, 150 arrivals in 20 s, and a mean backlog of 200. The runs were in the order before, after, before. Each cell is a median.

| Writes; devices | The checkpoint with the last verdict arrives, ms: before | After | Lists settled, ms: before | After | Bytes up and down: before | After |
|---|---|---|---|---|---|---|
| 51; 63 | 314, 312 | 311 | 361, 344 | 351 | 4.7 and 11.1 kB | 4.6 and 11.2 kB |
| 136; 25 | 401, 387 | 328 | 462, 409 | 379 | 8.2 and 13.0 kB | 8.3 and 13.0 kB |
| 212; 30 | 454, 447 | 395 | 508, 472 | 425 | 12.9 and 14.2 kB | 13.4 and 16.1 kB |
| 494; 32 | 680, 735 | 541 | 770, 801 | 608 | 29.4 and 19.6 kB | 31.5 and 27.4 kB |

**Costs.** The longest backlogs have a fifth more bytes, because a row that several pushes change is sent each time. They take up to four transactions, which by the distribution
is a tenth more in the standard storm. A saturated primary gains nothing from the overlap.

**What failed.** The first version divided a backlog of any size. With 139 kB up and a downlink of 20 kbit/s, its commits' checkpoints used up the four that may be unacknowledged, and another list
was 13 s late instead of 7. The deterministic simulation found that. A backlog is now divided only if the later pushes have at most 64 kB of arguments.

## The nodes' CPU

`perf record --call-graph dwarf` on three nodes, 10,187 samples of a storm of 750 arrivals beside 750 connected devices.

| Threads | Share | Largest parts, as shares of the whole |
|---|---|---|
| Connections | 41% | Building and encoding checkpoints 8.5, encoding the deltas of large sets 6, socket writes 5.3, waiting and waking 4, compressing set data again 2.1 |
| Partitions | 27% | Applying rows 9.8, polling for checkpoints 4.3, evaluating joins 2.7, creating, comparing and dropping versions 3.5 |
| Stream and pushes | 19% | Decoding 4, waiting and waking 3.4, the arguments' text 1.3 |
| Fetches | 9% | |
| Large sets | 2.4% | |

The kernel has 27%, and the allocator about 9%, from no caller with more than 0.3.

**Wrong guess:** that the CPU is the reconnects'. In 20 s the nodes sent about 20,000 checkpoints, of which about 800 had a backlog's verdicts, and 11,400 confirmations. 54 of their 66 MB were large sets.
The rest keeps connected devices current, so the figure per reconnect grows with the storm's length. Without shared transactions the profile has the same shares. The storm only lasts longer, and
just 3,300 of its 31,000 checkpoints had new verdicts, so pacing those was not built.

Two parts were waste, and are removed. A checkpoint's columns were built three times, twice only to measure it, and a compressed delta of a large set was compressed again. By the profile they were about 1 and 2%.
That is below this machine's noise, so no gain was measured.

## What stands in the way

No p99 was measured on a quiet machine. The last run with all changes, 750 arrivals in 12 s, had 4.1 s, while its TCP and TLS stages alone took twice their time.

- A device's store of 500 verdicts is one step after the last checkpoint, of 30 to 70 ms here.
- A node remembers a device's reduced window for 60 s, which outlasts the simulator's short outage. With a small window the first checkpoint is split, and its lists take further round trips. That fits 14 of 750 devices in a run on a starved
  machine, which took 0.9 to 5.1 s, and 0 and 1 in two earlier runs. The windows were not logged.
- The first seconds of each storm had pushes that took 1 to 3 s, whatever their size. That is the primary's.
- Halving the nodes' CPU needs fewer messages to connected devices, which is their freshness, or one copy of each view instead of two, which is the failover.
