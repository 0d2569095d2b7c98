# Hydration beside a storm

## Problem

With empty nodes, S1 took 6.6 s at p99 on 0.4.0, and 2 s is required. The primary needed 35 CPU seconds more than with warm views.

**No run here has S6's size.** All have 1,500 devices, of which 750 reconnect in 6 s, 1.9 million rows and PostgreSQL 15. The nodes had 3 cores, the database 3 and the devices 6, on a machine
with a load average of 80 to 170. The same work cost up to half as much again from one run to the next, so only counts and interleaved measurements are exact. Each figure is one run, and no run had a violation.

## Where the time goes

On f96e94d4, with three nodes and backlogs of two writes, until every view had been read once:

| | CPU, s | Notes |
|---|---|---|
| The primary's reading sessions | 11.5 | 7.7 ms per device, for about 1,350 rows, in 45 new sessions. The second copies, later and in those sessions, took about 4.5 ms |
| Its 30 new push sessions | 8.4 | Nearly all of it builds their state: 0.27 s each |
| Its other sessions | 3.2 | The sampling script's too. The scheduler's monitor read every backend's row 2,388 times |
| The nodes' fetch threads | 6.8 | Allocation has a sixth |
| Their partitions | 6.7 | Flat. Joins lead |
| Their connections | 5.0 | Handshakes, summaries and compression |

Large sets resumed from their snapshots in 0.1 to 0.6 s, and reading those took under 1% of the statements' time. A reconnect moved 31 kB.
The lookups of joins had half of the fetches' time, the seven queries that each read a technician's open jobs a fifth, and the collation's order 7%.

**The limit.** One warm session ran each form in turn on batches of 12 devices. The figures are the primary's CPU in microseconds per device.

| Lookup | A scan per slice | The same, with only the keys and no header or limit | One scan for all keys | That, without the header: the bare read |
|---|---|---|---|---|
| Tasks | 650 | 582 | 525 | 510 |
| Notes | 538 | 474 | 425 | 427 |
| Part usage | 335 | 281 | 246 | 246 |
| Sites | 247 | 209 | 172 | 167 |
| Assets | 212 | 179 | 156 | 153 |
| A fiftieth of a depot's parts | 308 | 249 | 195 | 189 |
| Sum | 2,290 | 1,974 | 1,719 | 1,692 |

If the other statements are as far from theirs, a device's bare cost is about 3.4 ms on this machine, and S6's 14 CPU seconds.

## Changes

| Change | What it gains by itself |
|---|---|
| A join's slices are read with one `= ANY` scan, if they differ only in an integer or a UUID | A quarter of the lookups' CPU, as above |
| The node merges the waiting hydrations of all its partitions. Beside backlogs, a small one runs at most every 100 ms per statement | 3,556 fetches in place of 4,760, for the same 2.0 million rows |
| The oldest hydration's fetches start first, and a device raises the priority of the joined rows that a prefetch has requested | Not timed apart |
| Background work gets 2 of its 8 slots beside backlogs or urgent fetches, and all after 4 s | Not timed apart |
| Read sessions open one at a time, and the wait for one does not count towards a slot's timeout | 29 sessions on three nodes in place of 44, measured with four slots per node |
| A node that becomes busy takes no peers' subjects for 10 s | Not timed apart. A few random subjects bring the shared views of nearly every depot |
| The monitor reads only the backends that it asks about | 0.10 ms per sample in place of 0.52, and 0.08 in place of 0.21 on one node |

The first table shows that three nodes distort a run of this size: their sessions cost as much as in S6, on 3 cores in place of 8. These runs therefore have one node with five partitions, a third
of the connections (`shard_connection_count = 26`) and backlogs of 20 writes. Times are in seconds.

| Build | Lists p50 | p99 | Freshness p99 | Reading sessions' CPU | Node's CPU |
|---|---|---|---|---|---|
| f96e94d4 | 2.5 | 5.0 | 3.7 | 9.8 | 16.0 |
| Merging and key scans, 4 slots for both priorities | 5.6 | 10.0 | 7.3 | | 17.2 |
| The same with 8 slots | 1.2 | 2.5 | 4.1 | 7.1 | 17.5 |
| 8 slots for each priority, and the new push limit | 1.1 | 3.4 | 3.3 | 8.1 | 16.3 |
| Background work gives way to urgent fetches too | 2.1 | 6.1 | 3.2 | 10.2 | 16.3 |
| With stored mutation states, twice | 1.6, 1.8 | 2.8, 5.0 | 1.7, 4.9 | 8.4, 10.9 | 18.6, 20.6 |

The last three runs shared the machine with the whole test suite. **The p99 is within that noise, so its gain is not established.**

With three nodes, where the later build also has the cheaper writes, the new push limit and the stored states:

| Case | f96e94d4 | Later |
|---|---|---|
| Whole backlogs: lists p99, and the database's CPU | 21.5, 72 | 13.3, 45 |
| Depot sizes with Zipf 1.5, 900 query changes per device and hour, a node wiped at 3 s, backlogs of 12: lists p99 | 13.8, 19.5 | 9.5 (without stored states), 11.3 |
| The same: recovery of the wiped node's devices, and freshness p99 | 10.9, 9.4; 11.9, 11.0 | 5.3, 6.6; 6.4, 8.0 |
| Warm views, backlogs of 30, the relaying node killed at 3 s: recovery p99 | Not run | 1.4 |

Nothing hung in them. `peer_cold` has no joins and no backlogs. With the merging alone, its database used 2.8 CPU seconds in place of 3.7, and its node 2.9 in place of 3.8. Its p99 was 4.0 s in place of 3.7, with saturated devices.

## Wrong guesses

- **Fewer slots.** The second copies were cheaper, so I gave a shard 12 slots, to keep its sessions few and warm. A slot is held while the node decodes and while either side waits for a core, so
  each kept only a fifth of the primary's core busy. The p99 doubled while neither side was saturated.
- **A longer time slice for new push sessions.** Without stored states, long backlogs and the first few short ones stood still for 5 s, and I suspected preemption. With stored states, only 9 transactions were preempted,
  and up to 2 s more for a new session gave 2.9 s against 2.8. It was removed.
- I took the first run with a dominant depot for a stall of the nodes. Its slowest devices shared one process, and took up to 2 s for a simulated TCP handshake. The case needs `--devices-per-process 40`.

## What stands in the way

- **The node's CPU.** With one node it is saturated for the whole storm, at 11 to 14 ms per device, and nothing here lowered that. Encoding each row as it arrives would save at most the fetch threads' allocations, 6% of the node.
- **The writes.** The bare reads alone add 14 CPU seconds to a primary whose writes fill the window, and so up to 1.7 s to the last device, less what fits before the first arrival.
- Seven queries read a technician's open jobs, three of them with the same SQL. Sharing that statement would save about 4% of the fetches' time. It needs the checks of each plan on one result, and was not built.
- On PostgreSQL 15, the survivors of a killed relay decode from the slot's `restart_lsn`, which nothing advances cheaply ([change-stream.md](change-stream.md)). That is unchanged.
- The 4 s for background work were chosen so that T3's connected devices could be current after 10 s. T3 was not run.
