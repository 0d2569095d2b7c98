# Large sets on the node and on the wire

## Problem

Four queries have 9.4 million rows per device, and two of them change with every closed job for 2,000
devices. A node must not hold them in memory, and a device that meets a node which never knew its
state must not download them again.

## Maintenance without stored rows

The stream carries old and new row images, so the engine computes each change's patch and the set's
next digest from the images alone. No read of the stored set is on the stream's path. A record ends
with each transaction, so every node that followed the set knows every digest that another node can
have confirmed, and failing over costs only the deltas.

After a restart or a lost stream the set is scanned again. The scan is compared with the old files as
it arrives, and the difference becomes one more delta. Without that, each restart would send 2,000
devices per region into reconciliation.

## Reconciliation options

A device with the whole share misses 7,000 closed jobs: 7,000 scattered changes in 780,000 assets, and 7,000 new history
rows. The changed values compress to 186 kB. It then reconnects to a node that either has its log, or has rebuilt
the sets from an empty disk. The bytes are both directions, from one run of each variant.

| Option | Bytes | Times the changes | Written on the device |
|---|---|---|---|
| **The node's log: column-level deltas** | 0.22 MB | 1.19 | 20 MiB |
| Chunk hashes; resend each chunk that differs | 43.4 MB | 233 | 238 MiB |
| Chunk hashes, then 16 bucket hashes; resend the differing buckets | 9.6 MB | 52 | 31 MiB |
| **Chunk hashes, then three partitions of 16 buckets; resend rows whose three buckets all differ** | 2.1 MB | 11 | 31 MiB |

The variant with 16 buckets still sent all three partitions, an estimated 0.2 MB too much. At 2 Mbit/s the last three are about
170, 38 and 8 s. The calculation before any of them was built, for half as many changes, gave 55, 5.8 and 0.65 MB.
It left out the manifests, the new history rows, and that small answers compress badly.

Two options were only calculated, for those 3,500 changes:

| Option | Bytes | Other cost |
|---|---|---|
| Chunk hashes, then 4 bytes per row of each differing chunk | 2.6 MB | |
| One rateless invertible Bloom table over the set | 0.5 MB | A pass over every row on both sides per attempt, a hash-to-row index on the node, and a second mechanism for partial downloads |

The chosen sketch is stateless, takes one round trip, treats inserts, updates and deletes alike, and
degrades to the whole chunk. A first download, a resumed one and a changed parameter are the same
exchange. Answers are cached by sketch, because the devices of a region mostly have the same old state.

## Priority on a slow link

Bytes that have left the node cannot be overtaken, so a fixed window is either too small for a fast
link or blocks the lists on a slow one: 64 kB is 2.6 s at 200 kbit/s and limits an 80 ms link to
6 Mbit/s. The window follows the queueing delay that acknowledgements show, with a target of 200 ms.

## A price import stalled the lists for 5 s

The first runs of `price_import.toml` settled in 16.3 to 17.0 s, but list freshness was 4.1 to 5.7 s at p99, against
2 s. The guess was the change stream. A profile over time, of one run with three devices, showed that it was less than half:

| After the commit | Before | After |
|---|---|---|
| PostgreSQL's walsender sends 100,000 old and new rows, which the node decodes meanwhile | 1.55 s | 1.65 s |
| The engine applies them | 0.64 s | 0.40 s |
| A checkpoint waits behind set data on the link | 3.2 s | none visible |
| Lists are shown | 5.57 s | 2.05 s |

- **The window was stale.** The first sync had opened it on an unlimited link, and nothing shrank it when the link
  became 2 Mbit/s, so the whole 830 kB delta left at once. A tablet that leaves Wi-Fi range does the same. The window
  now starts again after a second without use. The first version counted a window as unused below half full. That would
  have restarted every download that the device's requests limit, so the threshold is an eighth.
- **The engine kept both images of every row** until its flush. It now makes the patch while they are in the cache.
- **What remains is PostgreSQL's**: about 16 µs per row of `parts`, which it sends only after the commit. pgoutput's streaming of
  transactions in progress would move that before the commit. It was not tried: it changes the decoder, the relay and resuming.

On the idle machine, the workload's p99 then went from 5.7, 4.4, 4.1 s to 1.68, 1.86, 1.80 s. The second run's
maximum was still 2.13 s. The three changes were measured only together there.

## Building a set

The node's profile of a build is flat: zstd 24%, allocating and freeing decoded values on two threads about 25%, and the
rest spread over PostgreSQL's protocol and the encoding. Encoding rows where they are decoded might save that quarter,
and was not tried.
