# Bulk transactions

## Problem

With pgoutput's protocol 1 the server sends nothing of a transaction before its commit, and nothing else until all of it is sent. A million rows
stopped every list for 8 to 18 s. Above 64 to 256 MB the node also fetched every view of the table again.

## Options

The walsender's CPU seconds for a `DELETE` of 500,000 narrow rows, read by a script on PostgreSQL 15. Two runs each, on a busy and on an idle 32-core machine.

| Slot and client | Load 70 | Idle | Verdict |
|---|---|---|---|
| Protocol 1 | 3.0, 3.2 | | Nearly all of it follows the commit |
| Blocks of 16 MB while the transaction is open | 1.7, 1.8 | 4.4, 4.2 | Nothing is written to disk, and the work overlaps the writer's |
| The same, and the client pauses 1 to 5 ms when its socket is empty | 1.8 to 3.1 | 2.5 to 3.7 | |
| **The same with 20 ms** | 1.5, 1.6 | 1.5, 1.5 | Chosen, after 5,000 messages of one block or transaction. 50 ms gains no more |
| The same, with a fixed receive buffer of 128 kB | | 1.4, 1.5 | It takes 6.6 s, so a pause that collects under 2,000 messages suspends the pauses |
| A second slot whose publication lacks the table | 0.6, 0.6 | 0.5, 0.4 | Not built |

**Wrong guess:** that pauses gain nothing. On the busy machine the client was late anyway. On the idle one it read each row in a packet of its own, and the
kernel took five sixths of the walsender's time. A client that does not read delays its acknowledgements, so TCP merges the rows.

A second slot still reads every WAL record, so it is only three times as fast, and it adds that third to the decoding of every storm. Someone must also declare
the groups of tables, and a checkpoint has one position: a write's verdict, a join and a barrier would wait for the slower slot.

## Design

The node that reads the slot collects the blocks, and turns them into ordinary events at the commit. So the relay, the gate and the engines never see an open
transaction, and a subscriber can join in the middle of one. `pgwire-replication` hard-codes protocol 1, so the node now has its own client on that crate's
framing. That also removed a channel of two messages between two tasks, and a Unix socket that only served `sslmode=verify-ca`.

Beyond the limit, a table's rows become a summary: the updated columns, and per column the 32-bit hashes of its values. A Bloom filter of 1 MB per column would
match 3 to 5% of the keys after a million values, and a view has hundreds of slices. The columns are independent, so a summary can only match too much.

## Result

`measure_interference` on four cores of an idle AMD EPYC virtual machine, with PostgreSQL 15: the p99 delay in seconds of a change to a list on another table. The first two columns are one build with the
blocks switched off and on, alternately. The others are a later build.

| A transaction of | No blocks | Blocks | With pauses | With pauses and blocks of 4 MB |
|---|---|---|---|---|
| A million updates | 9.1, 9.1 | 4.0, 3.1 | 0.33, 0.98, 0.34 | 0.26, 0.60, 0.61 |
| A million inserts | 8.0, 9.1 | 4.8, 4.7 | 1.09, 1.08, 0.76 | |
| A million deletions | 9.4, 8.6 | 5.5, 6.5 | 1.56, 1.50, 1.50 | 3.2, 2.0, 1.8 |
| Five million unpublished inserts | 12.2, 13.3 | 1.2, 1.6 | 1.2, 1.3, 1.6 | |

The target of 1 s is met for the update and missed for the others. The walsender is busy throughout, at about 3 us per narrow row and 1 us per unpublished one, and the `DELETE` is faster
than that. Only a second slot would shorten it. A device that also shows a list which is fetched again adds the checkpoint's wait of up to 1 s; that was not measured.

`storm.toml` with 5 million rows and one transaction of 5,000 rows at its start had a lists p99 of 0.73 s and a freshness p99 of 0.28 s, in one run. T13's uneven arrivals and depots were not run.

## What PostgreSQL does not say

- **It can omit the rollback of a subtransaction whose rows it has sent.** On 15.18, a subtransaction that was first spilled to disk, as after a reconnection, had 20,000 rows
  sent and no `Stream Abort`. A client that follows the protocol would show them. The node ignores those messages, and asks `pg_xact_status` at the commit.
- A logical message names only the top transaction. An invalidation therefore survives a rollback to a savepoint, which costs a fetch.
- After a commit the server assumes that the client has that transaction's descriptions of tables. One of them can be outdated, if a rollback to a savepoint released the
  table's lock. The node keeps the one that arrived last.
- An error in a block does not name a commit to skip. The node then reconnects without blocks until that commit, or for ten minutes.

## `relay_bulk_transactions.toml`

It had given no result in 200 s. The product does not stall: a test build of the earlier code passed after 353 s at a load average near 100. The first sync of its 300 full devices
took 107 s, the storm and the convergence 37 s, and the check 167 s. A release build of bd40ac7 passed in 91 s, with a lists p99 of 4.4 s, on a disturbed host. That wait was not profiled.

## Found on the way

- `array_without_binary_output.py` left a list stale for 30 s in one of 52 runs, whose logs were not kept. In a third of the others, maintenance saw the slot inactive while the reader
  reconnected, and ended the session. The next session begins with the same transaction and the same check, so that can repeat. The check now needs two rounds. That it was the cause is inferred.
- The simulation with summaries drew a history in which a device's overlay never ended a step. The summaries were not the cause, and 6c54b97 fixed it.
