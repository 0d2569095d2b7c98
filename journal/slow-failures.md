# Slow is a failure

Release 0.3.0 left a peer only when it was silent, and waited minutes for a connection. A model's scripts showed three results:
a slow relay kept healthy nodes' devices stale for 88 s, a bulk transaction made nodes leave a healthy relay (44 s against 17 s),
and a silently lost connection kept a query `loading` for 315 s.

## The relay

The two relay bugs pull in opposite directions, so a timeout on lag alone fixes one and worsens the other. Only the last option was built.

| Option | Verdict |
|---|---|
| Leave when the node's barriers are late | A bulk transaction or a storm makes every node leave, and the primary decodes the same WAL once per node |
| Leave when they are late and the walsender waits for its client | A node whose own engine is the bottleneck leaves too, and gains nothing |
| Read both sources, and keep the one that gets ahead | Exact, but each attempt costs the primary a second decoding when it is busiest |
| **Leave when they are late, and both the walsender and this node's reader wait** | Both ends have spare capacity, so only what lies between them can be slow |

The rule needs five samples in a row, 200 ms apart. It also covers a relay whose process runs while its replication connection is lost.

The relay's heartbeat is a barrier without content. Nodes of 0.3.0 ignore that, so they share a slot with newer ones during an upgrade. A new
kind of frame would have given each upgraded node a slot of its own. A subscriber answers each heartbeat: its acknowledged position does not move during a bulk
transaction, so the relay used to disconnect it after 15 s.

A node that leaves ranks the slow offer after all new ones. Otherwise each node that left would try only that oldest offer, and keep a slot of its own.

A node whose own source is slow by the same rule sends its devices away, but only while another node is up to date. Lag from its own
load moves no device, because the next node would get that load.
