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

The figures are calculated for 780,000 assets (3,000 chunks) with 3,500 scattered changes, about four
hours' worth, whose rows compress to about 350 kB. Only the chosen option was built.

| Option | Bytes | Other cost |
|---|---|---|
| Resend each chunk whose hash differs | 70% of the set, about 55 MB | |
| Chunk hashes, then 4 bytes per row of each differing chunk | 2.6 MB | |
| Chunk hashes, then 16 bucket hashes; resend the differing buckets | 5.8 MB | |
| One rateless invertible Bloom table over the set | 0.5 MB | A pass over every row on both sides per attempt, a hash-to-row index on the node, and a second mechanism for partial downloads |
| **Chunk hashes, then three partitions of 16 buckets; resend rows whose three buckets all differ** | 0.65 MB | |

The chosen sketch is stateless, takes one round trip, treats inserts, updates and deletes alike, and
degrades to the whole chunk. A first download, a resumed one and a changed parameter are the same
exchange. Answers are cached by sketch, because the devices of a region mostly have the same old state.

## Priority on a slow link

Bytes that have left the node cannot be overtaken, so a fixed window is either too small for a fast
link or blocks the lists on a slow one: 64 kB is 2.6 s at 200 kbit/s and limits an 80 ms link to
6 Mbit/s. The window follows the queueing delay that acknowledgements show, with a target of 200 ms.
