# The change stream

## Problem

A node must see every durable commit after some point, exactly once, across restarts, failovers and restores, and must never
see one that a failover can lose. It has no disk, and it must start within seconds.

## Transport

`pgwire-replication` does the framing and TLS, and did the whole connection until [open transactions](bulk-transactions.md) were needed. Its TLS upgrade is public, so the SQL connections use it too
(`connect_raw` on the upgraded socket) and `sslmode` means the same on both; `tokio-postgres` alone does not know `verify-full`.
The row parser is 110 lines of our own rather than `pg_walstream`: it borrows from the message, so an update's unchanged columns
are recognised by comparing bytes and are decoded once.

## Where a stream may start

The engine needs: every commit before the start is visible to every later snapshot.

- **A new slot does not give this.** A transaction that begins while the slot is being built can write its commit record before
  the consistent point and stay invisible (waiting for a standby). `pg_xact_status` says `in progress` for it, as for an open one.
- **Waiting for every open transaction** after creating the slot is correct, but one long transaction then blocks every node that
  starts, and slot creation itself already waits for it.
- **Chosen:** a node acknowledges WAL only up to the first released commit that its own snapshots have not seen. Every
  established slot then has the property, and a starting node copies one (`pg_copy_logical_replication_slot`), which waits for nothing.
  Only the first node waits, on a temporary slot under another name, so that nobody copies it too early.

Bug found by the automatic failover test on PostgreSQL 15: after two failovers the first primary was primary again, and the node
copied its own slot from two epochs ago. The events were right, but on 15 a slot that sits on a standby is not invalidated when
replay removes the catalog rows that it needs. Unused slots from before the current epoch are no longer copied.

## When a stream may resume

Options considered: comparing timeline histories (misses a restored copy, which keeps its timeline); a chain of epochs with fork
positions (needs a logged write at each promotion before anything else is written); checking `confirmed_flush_lsn` (misses a diverged history).

Chosen: the node never acknowledges its last released transaction, restarts at that commit record, and requires the same LSN, xid
and commit time as the first transaction. One comparison covers a restore, a promoted standby that lacks commits, and a slot that
someone advanced. The cost is that one transaction is sent twice.

## Epochs

An unlogged table is emptied by crash recovery and by promotion, and the postmaster's start time changes on a clean restart, so a
random number stored there under the start time changes on all three. Writing it needs no WAL, so it cannot wait for a standby that
is not there yet. The start time alone would miss a backend crash, after which the postmaster stays and xids can be reused.

## The durability gate

The gate polls `pg_stat_get_wal_senders()` only when the next transaction is beyond the last known quorum position: four times
back to back, then with a delay of a quarter of the time waited. Barriers commit with `synchronous_commit = local`, since the gate
does the waiting and a commit that waits for a standby cannot be timed out.

A profile of a 400-device storm showed the gate, the barriers and their decoding taking 1.6 cores of the primary while fetches took 0.9:
each node committed barriers back to back, and every node polled for every other node's. Now another node's barrier is dropped before
the gate, barriers are limited to one per 5 ms and polls to one per 2 ms, each after a burst of 6, so an idle node adds no delay. With
3 nodes requesting barriers continuously (`push_benchmark wicklow --backlog 1 --rate 40 --nodes 3 --barriers`), the two servers went from
1.70, 1.86 and 1.80 cores to 0.81, 0.84 and 0.90. The three changes were measured only together.

`synchronous_standby_names = '*'` also matches a logical walsender. A node acknowledges only what it has released and seen, so as the
chosen synchronous standby it would block commits for ever. A node therefore never streams under `*`. Patroni sets `*` itself
after a promotion, so this is an error that the node retries, and at start-up it waits 15 s before calling it a wrong setting.

## One slot per node, or one per shard

Every slot reads and decodes all WAL, for 11 to 17 us per Wicklow mutation against 106 to 130 for the push. 46% of that is system calls: the walsender
polls its socket once per WAL record and sends once per row. Filtered slots do not help, since each still reads everything.

The relay is built so that it cannot cause a wrong answer. It carries the server's events before the gate, and each node keeps its own barriers and gate.
A node changes sources only when both have just returned the same commit (LSN, xid and time), which is the rule for resuming. The owner
acknowledges no more than its slowest subscriber, so any of them can copy the slot. That leaves nothing to elect: everyone joins the oldest offer.

`push_benchmark` on an idle 32-core EPYC guest with PostgreSQL 15 and 3 nodes, one build with the switch on and off, alternating. Every node received the same
transactions, and none was interrupted or reset.

| | A slot each | Relay |
|---|---|---|
| Saturated, both servers on 4 cores, mutations/s | 17,656; 19,003; 16,368 | 27,920; 25,087; 25,121 |
| Decoding on the primary, us per mutation | 47.8; 48.8; 53.3 | 13.2; 15.0; 14.7 |
| All nodes' CPU, us per mutation | 34.1; 35.2; 36.6 | 19.2; 22.5; 21.2 |
| A barrier's return, p99 ms | 202; 185; 194 | 125; 166; 155 |
| The first node dies after 28 s at 4,900/s: longest barrier of the others, ms | 59; 63; 49 | 596; 211; 573 |
| The same at 13,400/s | 173; 45; 51 | 1,500; 1,500; 1,600 |

The throughput overstates the gain, because a control in the same series favoured the relay's side by 14% (`push-throughput.md`); the decoding saved is 18% of the primary's CPU.
On 8 reserved cores of a busy machine, 15,072, 19,827 and 19,589/s became 21,317, 22,642 and 20,484.
The nodes save CPU too, probably because the
relay sends 16 kB at a time. With two nodes, half as much is saved. The relay is the default because the primary's CPU is what cannot be added;
`limits.relay = false` is the other design.

**The owner's death.** My first test killed it after 2 s and found 250 ms, which was misleading. A copied slot starts reading at `restart_lsn`, which advances only at a record of the
running transactions, written every 15 s, so the stall grows with the last 15 to 30 s of WAL. It was 1.7 s in T2 on virtual machines. From PostgreSQL 16 on, a slot's owner
now calls `pg_log_standby_snapshot()` once a second while the slot is 16 MB behind. The threshold keeps the walsender's fsyncs for each such record out of a quiet system's latency.
In three pairs of simultaneous runs on PostgreSQL 18 at 11,300/s (busy machine, tmpfs), the longest barrier went from 1.4, 1.2 and 1.4 s to 0.20, 0.31 and 0.34 s. One pair on the shared
disk showed nothing (1.5 and 1.4 s), with a quarter of the pushes' time in `WALWrite`. On 15, only a checkpoint or creating a slot writes that record, so it keeps the stall.

A model found these by reading: a subscriber took the tables' descriptions just after subscribing, so it could have decoded a row with a later description; one failed `accept` ended
the offer; and the token was a bind parameter, which PostgreSQL can log. The first has no test, because it needs a thread to be preempted between two statements. `relay_survives_file_limit.py` tests the second.

## Abandoned slots

Refusing to start without `max_slot_wal_keep_size` would refuse PostgreSQL's defaults. Instead the slot is temporary when there is no
limit, and persistent when there is one. Running nodes drop slots that stay unused, including those on a former primary, where
a slot of the same name stops PostgreSQL 17's slot synchronization altogether.

## Changes without row events

Polling the system catalogs alone is up to a second late, and an event trigger alone needs a superuser and does not see the truncation
of a partition. Both call one function, which updates a published table of fingerprints, so the node has a single path: a changed
row there invalidates that table. Each fetch reads the same row, so a table that has left the publication fails its queries instead
of going stale.

A partition does not inherit `REPLICA IDENTITY FULL`, and with `publish_via_partition_root` the old row is labelled by the root's
identity, so its missing columns would read as NULL. The event trigger sets the identity of each new partition in the same transaction.
