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

The rule must hold for 1 s, in at least three samples in a row. It also covers a relay whose process runs while its replication connection is lost.

The relay's heartbeat is a barrier without content. Nodes of 0.3.0 ignore that, so they share a slot with newer ones during an upgrade. A new
kind of frame would have given each upgraded node a slot of its own. A subscriber answers each heartbeat: its acknowledged position does not move during a bulk
transaction, so the relay used to disconnect it after 15 s.

A node that leaves ranks the slow offer after all new ones. Otherwise each node that left would try only that oldest offer, and keep a slot of its own.

A node whose own source is slow by the same rule sends its devices away, but only while another node is up to date. Lag from its own
load moves no device, because the next node would get that load.

That first needed a lag of 2.5 s, to leave time for replacing a slow relay. In `node_slow_link.toml` the lag stayed between 0.8 and 1.7 s, while the node's
pushes and fetches queued on the same link, so it kept its devices for the whole fault. The node now acts as soon as the slow source is its own slot. It reads its
peers beside the registry's other statements, which each took a slow round trip before it.

| Workload | Lists, maximum, before | After | Freshness, maximum, before | After |
|---|---|---|---|---|
| `node_slow_link.toml` | 11.0, 0.7 s | 0.8, 1.4 s | 10.6, 5.5 s | 4.7, 6.9 s |
| `relay_stream_leader_slow_link.toml` | 3.0, 12.5, 2.6 s | 3.0, 3.1 s | 7.3, 11.3, 2.0 s | 2.2, 2.6 s |

These runs were on a busy machine, and differ in how many devices the slow node had. It stopped accepting them after 4 to 6 s in all four, so 5 s is not always met.

## A slow link beside a healthy relay

A node that reads a healthy relay has no such evidence, and kept its devices: a list of 2 MB took 160 s at 100 kbit/s. Only the last option was built.

| Option | Verdict |
|---|---|
| Compare the nodes' round trips or fetch times | A node that is only busy loses its devices, and the next one gets its load |
| A fetch's backend waits for the node while bytes arrive | The same, and a fast link that a cold start fills counts as slow. An idle node has no evidence that its link has recovered |
| Time a transfer | A node or server without a core takes as long |
| **Count the intervals of 200 ms in which 128 echoes of 4 kB arrive** | A process without a core handles all waiting echoes at once, and only a slow link spreads them over nine |

A probe starts when a statement has waited 1 s for its connection, and repeats every 2 s while the link is slow. It costs a connection and 512 kB each way, and an idle node nothing.
A node publishes the result, and no node sends devices to a slow one, so nodes whose links are all slow keep theirs. `relay_subscriber_ignores_slow_database_link.py` takes 9 s in all.
In single runs by hand, a node that ran for a fiftieth of the time found a fast link fast, with turns of 1, 4 and 20 ms. With two slow nodes the device moved once, and its list of 23 s took 27 s.

## Lost connections

A fetch may rightly take 300 s, so no timeout tells it from one on a connection that a proxy has dropped. Only the last option was built.

| Option | Verdict |
|---|---|
| A shorter statement timeout | It fails slow queries |
| A ping before each use of an idle connection | It costs a round trip, needs a timeout that a busy server can exceed, and misses a loss during the statement |
| Closing connections that have been idle | The proxy's limit is unknown, and a storm after a quiet night would start without warm sessions |
| **Asking the server what the backend does** | If the backend waits for the node while the node waits for it, and no byte arrives, the path between them is gone |

The scheduler already sampled backends for time slices. The question goes over the change stream's control connection, which is never idle.
A large request gets more time, because the kernel accepts megabytes before the server has them. In the script, the device settled after 2.8 s (one run, debug build).

## Connected devices that ended a storm as `stale`

One storm in three ended with a few neighbouring devices that had never lost their link, and were `connecting` with 30 stale queries. The nodes' debug log
of one run had 209 redirects a minute after the first sync, and the report had 209 recoveries, of 0.35 s at most. The first census changes some devices' first node, and
they move 60 s later, 16 at a time. A run that ended during a move saw them disconnected. No failing run was logged, so the last step is inferred.

A move is no failure, and the data is as recent as it was. The device now keeps each result `current` until it is 5 s old or the next node confirms it.

## A download that started again

The heartbeats against a stalled uplink changed the timing of the simulated slow links, and one case then took 211 s for 125 s of bytes. The heartbeats were not the cause.
A resumed transfer leads to an old version of its list. If the engine sent a checkpoint before it learnt of that transfer, it dropped the version at the acknowledgement,
and after the next reset the device downloaded 170 kB again. The engine now keeps the replaced versions until the transfer has ended.

A test on real processes once uploaded a 750 kB push twice, on a busy machine. Its last piece arrives 0.3 s before a reset. A node dropped a completed
transfer, and the end of the connection cancels a push that is not queued yet, so that is the likely cause; the run had no log of it. The node now keeps a large push until it replies.
