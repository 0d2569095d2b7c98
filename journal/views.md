# How a node maintains views

## Problem

A node keeps 30 queries for each of tens of thousands of devices without a replica of the tables. A
reassigned job needs rows that the node has never seen (its site, its tasks), and a snapshot is not
a prefix of the commit order. Memory per device has to be about 300 kB, and a reconnect has to cost
the size of its difference.

## Options

Only the chosen design was built. The others were rejected on paper, for the reasons given.

| Option | Why not |
|---|---|
| Run the query again when a change touches it | A depot's stock list has 4,000 rows and changes with every `log_part`: 3,000 changes/s in a storm. |
| Run the query again for the affected root keys | Every re-run has its own snapshot of several tables, and merging that with the stream needs the join's inputs anyway. |
| An operator graph over shared per-table indexes | Sharing saves memory for joined rows, but readiness, eviction and failure then cross views. |
| **Slices** (chosen) | See below. |

A view is a set of *slices*: the rows of one table that pass a filter and have one link value. For a
single-table filter the snapshot merge is simple and exact (apply the transactions that the snapshot
does not see), and joins are pure functions of slices. First hydration and the fetch after a
reassignment are the same code.

## Barriers instead of LSNs

The starting design compared the released position with the insert LSN read after a snapshot, and had
devices compare positions between nodes. Both need the LSN's history, and an idle server needs a
heartbeat on demand anyway. So the heartbeat itself is the proof: a node commits a numbered message
after a fetch or a `Hello`, and when the stream releases it, everything earlier has been released and
is durable. A connection's first checkpoint therefore includes every commit before the connection, no
query can move backwards between nodes, and a deposed primary can confirm nothing. The cost is one
group-committed transaction on the path of each reconnect.

## Versions instead of a change log

A change log per view grows with the time that a device is away. Instead a published membership is an
immutable array of pointers to entries, kept while a connected or disconnected device has it. A delta
is a merge of two arrays, mostly pointer comparisons, and a row that changed many times costs one patch.

A limited membership is exactly the first `limit + spares` rows, not "whatever is up to this node's
boundary". It is then a function of the database alone, so another node, or the same one after a
restart, answers "unchanged" from the digest. The price is a small reserve beyond the window and a
fetch when the reserve is used up.

## Mistakes

- Source rows were first keyed by primary key. A slice that is still merging can be ahead of the
  others, so a row that moves between two slices is briefly in both, and removing the old copy
  removed the new one. Found by reasoning before the first run; the key now includes the link columns.
- The differential test first assumed that every streamed transaction with changes was the writer's.
  The node's own invalidations after a TRUNCATE are transactions too.
