# One budget of connections per shard

In release 0.3.0 a node took up to 41 connections in five pools, with three more to monitor them, so 30 nodes needed 1,230. Push
concurrency grew with the nodes although the primary did not: in a model's review, pushes on 16 nodes doubled the database's CPU.

## Dividing the budget

Only the last option was built.

| Option | Verdict |
|---|---|
| A pooler such as PgBouncer | Muster's sessions have settings, prepared statements and cached catalog checks |
| A shard-wide advisory lock per connection | A busy node could take an idle one's part, but giving it back needs a protocol, and each lease a round trip |
| **An equal part per live node** | Placement already balances the devices. A node learns the count from `muster.live_nodes`, which it polls anyway |

A node needs two connections for reads and two for pushes, so that a slow statement leaves one. For 30 nodes in 300, its fixed connections had to fall
from eleven to five:

| Was | Is |
|---|---|
| The stream's control, the gate, three monitors | One connection. Their statements are short and begin no transaction. Statements share the monitor's samples |
| Barriers; maintenance; the registry; the records of set snapshots | Still one each: they wait for a flush or a lock, or their process id is an identity |
| Effects; view hints | Statements in the read class |

`thirty_nodes_share_300_connections.py` had up to 261 connections.

Reads and pushes never share a session. A push session has run the application's triggers and keeps checks that are costly to repeat,
and separate connections are also the simplest way to keep a storm's pushes from delaying connected devices' fetches. Kinds of reads do share
sessions, for one round trip that changes the settings.

## The order

Five FIFO pools and eleven semaphores became one queue per class. Deficit round-robin needs a statement's cost before it runs, and a virtual
time does not advance while every statement has a new subject, as in a storm. A deadline in real time has neither problem, and starves nobody.

Each partition had eight fetches in flight for eight connections in all, so an update for a connected device waited behind every partition's
hydrations. It now passes them, and has slots of its own in the engine: otherwise the hydrations that it passes would keep the engine's slots.

The engine still forms the batches and holds back the fetches of a locked table, and the push queue still orders devices. Both decide what a
statement contains, which the scheduler cannot know.
