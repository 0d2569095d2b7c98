# Work that grows with the number of nodes

## Problem

A storm was slower on 12 nodes than on 3 that share the same cores. The suspects were each node's decoding of the whole stream, its polls of the standbys, its barriers, and
the views that several partitions hold.

## Measurement

`storm.toml` with 5 million rows and seed 1, on an idle 32-core AMD EPYC virtual machine with PostgreSQL 15. A script read the CPU time of each backend and thread twice a second
during the storm. One build ran with the sharing below switched off and on, once each.

| CPU s | 3 nodes | with sharing | 12 nodes | with sharing |
|---|---|---|---|---|
| The primary's control connections, mostly the gates' polls | 2.0 | 0.9 | 3.8 | 1.4 |
| Its barrier connections | 0.7 | 0.5 | 1.7 | 0.4 |
| Its fetches | 4.6 | 4.6 | 6.5 | 6.1 |
| Its walsender | 2.6 | 2.5 | 2.4 | 2.2 |
| The nodes' partitions | 10.1 | 10.2 | 19.8 | 19.3 |
| Their stream runtimes, with decoding and pushes | 5.9 | 5.8 | 12.7 | 10.9 |
| Their connections | 17.1 | 16.9 | 23.2 | 21.5 |

The database is the storm's limit, and polls and barriers were most of what grew there.

## Sharing through the relay

| Option | Verdict |
|---|---|
| Dividing the rates of polls and barriers by the number of nodes | No protocol, but each wait grows with the nodes |
| Reading the WAL's insert position, and taking the next commit of anyone as the barrier | Still a statement per node, and an idle shard needs the commit |
| **The relay reports its gate's durable LSN, and commits its subscribers' barriers in its own message** | Chosen |

Neither adds a race that the engines can see, so the deterministic simulation did not change. A durable LSN is a fact about one history, and a subscriber accepts it only from the source
that it has verified, for one session. A barrier is still committed after its request, and each node finds its own in the stream. A subscriber never depends on the relay for
progress: it polls after 30 ms, and its own commits replace a lost request.

Both travel in frames that 0.3.0 ignores, and a node asks only a relay that has sent an LSN. Allowing the shard a barrier every 1 ms, and not every 5, did not improve
`freshness.toml`: its p99 was 22 ms against 20, and 20 without sharing, in one run each.

## Not built

- **Routing by key.** Each further node costs about 1 CPU second in its partitions and 0.6 in its stream runtime for 120,000 writes. Real nodes bring their own cores, of which that is a small part.
  [The race](storm-stages.md#not-done) between a registration and changes in flight has no simulation yet.
- **One copy of a shared view per node.** Its part of the partitions' growth was not measured apart.

## Other measurements

- **Wrong guess:** each partition writes to its watchdog for every changed row, and those shared cache lines. After separating them the partitions took 11.1 s on 3 nodes, against 10.2 s with another seed and build.
- `freshness.toml` on bd40ac7 had a p99 of 25, 49 and 27 ms with three seeds, against the required 20. The three ran at once, on ten cores each of a disturbed host. Its waits were not profiled.
  In the storms above the p99 was 0.18 s on 3 nodes and 2.0 s on 12 that shared nine cores.
- `peer_cold.toml` cannot show the scaling on one machine, because its devices are the limit from 8 cores on. In one run each, a node took 2.8 s on one core and 1.2 s on eight. Two and eight
  nodes with a core each took 1.7 and 1.2 s. The nodes' CPU per device was 2.6, 3.3, 3.0 and 4.9 ms, which bounds the scaling at 78% for cores and 61% for nodes.
