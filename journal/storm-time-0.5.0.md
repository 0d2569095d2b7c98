# Where the storm's time goes at full size

## The questions

One 32-core machine holds a tenth of the fleet, and its standby answers in microseconds. So it cannot answer these:

| Question | Smallest set of machines that answers it |
|---|---|
| How far is T1 from the hardware's limit at 300 million rows and 40,000 devices, and why are the last devices last? | 4 shards with `plans/full.toml`: 36 machines, 240 cores |
| What stops one 8-core primary from taking the whole fleet's storm (T14)? | `plans/sustained.toml`: 13 machines, 100 cores |
| Does a shard stay right and keep its throughput with 500 writes on every device (T5)? | `plans/shard_overload.toml`: 14 machines, 100 cores |
| Does it stay right when its primary dies at the peak (T4)? | `plans/shard_failover.toml`: 10 machines, 72 cores |

## Method

The machines are AMD EPYC guests with PostgreSQL 18.6, huge pages on the databases, and the `release` profile. Primaries and device hosts have 8 cores, standbys 4, and nodes
4, of which the node gets 3 (8 in T14). Their network is a user-space tunnel with 1,500-byte packets and a round trip of 2 ms, and their speed differs by up to a factor of two. Clocks were
kept within a millisecond. Each column is one run, with `seed=1` unless it says otherwise. The builds after f96e94d4 are incremental ones. `testing/sample_machine.py` ran on every machine, and `perf` at 99 Hz on primaries and nodes from 20 to 40 s.

**The limit** of a device is two round trips of 80 ms, its measured bytes at 2 Mbit/s without summaries, 0.118 ms for each write, and 5 ms for the commit and the standby. Nothing overlaps in it, and nothing queues.
The 0.118 ms are **the bare statements**: Wicklow's `mutations.sql` in a PL/pgSQL loop, without Muster, savepoints or a standby, on one of T1's primaries and its seed. They were 5,000 backlogs of 60 writes from
`push_benchmark`'s generator, whose mix is not quite the simulator's, in one transaction each and four sessions. The two halves took 128 and 105 us of CPU per write. A slower machine, with another shard's seed, took 195 and 157.

## T1 before the work on speed

Commit f96e94d4. 20,116 of 40,000 devices bring 1.18 million writes to 303 million rows. There were 0 violations among 1.54 million checked results.

| Time | Measured | Limit |
|---|---|---|
| The whole storm, whose arrivals take 60 s | 61.2 s | 60.4 s |
| A device's lists: typical; p90; p99; last | 350; 552; **714**; 1,497 ms | 247; 301; **423**; 1,125 ms |
| All its queries: typical; p90; p99; last | 783; 1,202; 1,406; 1,843 ms | 548; 929; 1,107; 1,566 ms, with summaries |
| The primaries' CPU per write | 0.61 ms | 0.118 ms |

| Phase | 50% had finished | 90% | The last |
|---|---|---|---|
| First sync, by device host | 158 s | 188 s | 208 s |
| Storm: lists, by device | 30.4 s | 54.5 s | 61.2 s |
| Storm: lists, by device host | 60.5 s | 60.6 s | 61.2 s |
| Storm: all queries, by device | 30.8 s | 55.2 s | 61.4 s |
| One reconnect: until TCP is up | 85 ms | 88 ms | 190 ms |
| One reconnect: until the node's first frame | 194 ms | 205 ms | 365 ms |
| One reconnect: until its lists are stored | 350 ms | 552 ms | 1,497 ms |

Shares of the cores up to the 90%. Sending is the tunnel's process; a program's own system calls count as computing.

| Machines | Computing | Sending | Waiting for the disk | Stolen by the host | Idle | They waited for |
|---|---|---|---|---|---|---|
| 4 primaries | 42% | 4%; 206 Mbit/s | 1%; 62 MB/s | 0% | 52% | Arrivals. On average 2.4 sessions ran, 0.9 waited for the standby, 0.4 for the WAL, 0.1 for reads and none for a lock |
| 4 standbys | 12% | 4% | 1%; 44 MB/s | 0% | 82% | The primary's WAL |
| 8 nodes | 35% | 10%; 86 Mbit/s | 0% | 3%; 11 and 12% on two | 52% | Arrivals and pushes |
| 20 device hosts | 18% | 2% | 0% | 2%; 17% on one | 78% | Their links |

**Why the last were last.** They had more work; no machine had a queue. The slowest 1% are 202 devices:

| Devices | What they have in common | Mean time; limit |
|---|---|---|
| 103 | 200 writes or more, 442 on average. A write adds 0.87 ms, because its upload and download (0.30) and its execution (0.57) follow each other | 802; 453 ms |
| 51 | They downloaded 181 kB in place of 15, nine in ten after summaries. 46 are in two runs of neighbouring devices on one shard, so probably of two depots. They are the longest times | 1,323; 922 ms |
| 14 | Summaries alone | 747; 351 ms |
| 34 | The first two seconds on two shards (22), and two seconds on a third (10) | 779; 266 ms |

Summaries decide the p90. They cost 214 ms, and 70% of the slowest tenth sent them. Their share was 0% in the first 18 s, 23% from 42 to 48 s and 62% in the last 6 s.
The devices without them had a p99 of 680 ms. By shard the p99s were 676, 650, 695 and 905 ms; on the last, 25% sent summaries, against 9 to 13%.

## T14 before the work on speed

The same commit, with 0 violations among 727,000 checked results. The bare statements of all 1.17 million writes need 2.3 of the primary's 8 cores, so the limit has no queue and is T1's.

| | Measured | Limit |
|---|---|---|
| The whole storm | 110.0 s | 60.4 s |
| A device's lists: typical; p90; p99; last | 22.5; 46.5; **51.4**; 52.1 s | 0.25; 0.30; 0.42; 1.1 s |
| Devices finished: 50%; 90%; the last | 51.2; 98.3; 110.0 s | 30.2; 54.2; 60.4 s |
| Device hosts finished: 50%; 90%; the last | 109.9; 110.0; 110.0 s | |
| Writes per second; the primary's CPU per write | 10,600; 0.62 ms | 19,500 arrive; 0.118 ms |

| Machines | Computing | Sending | Waiting for the disk | Stolen | Idle | They waited for |
|---|---|---|---|---|---|---|
| The primary | **87%** | 5%; 330 Mbit/s | 0%; 42 MB/s | 1% | 7% | A core. 13.9 sessions ran or were runnable, 4.3 waited for the standby and 5.0 for the WAL |
| The standby | 9% | 3% | 1% | 0% | 87% | The primary |
| 3 nodes | 28% | 7%; 156 Mbit/s | 0% | 27% on the relay's, 1% on the others | 56% | The primary |
| 8 device hosts | 43% | 3% | 0% | 1% | 54% | The nodes |

**The last were last because they waited for others:** the slowest 1% all arrived from 53 to 58 s, behind the longest queue, with ordinary backlogs (89 writes). Devices with under 20 writes pass that queue, and typically took 0.5 s.
The relay's machine lost a quarter of its time, so at 52 s that node sent 3,200 settled devices to its peers, and from 118 s on 64 a second were moved back. The 12 that were being moved when the run ended appear as infinite recoveries.

## T5 and T4 before the work on speed

The same commit. Nothing crashed or hung in Muster.

| Case | Result | Where the time went |
|---|---|---|
| T5, with five device hosts. **Not checked** | The last device after 198 s; 12,700 writes/s. The bare statements need 37 s of 8 cores, so the limit is the 60 s of arrivals | The primary was 90% busy, at 0.52 ms per write. The device hosts were 77% busy, and a waiting device downloaded 650 kB of others' changes |
| T4; 0 violations | Lists 0.42 s typically, and 8.5 s at p99. The limit is the 5 s without a primary plus T1's | The slowest 1% arrived from 29 to 32 s. Those from 42 to 48 s still took 1.6 s, and the queue was gone by 48 s. The new primary's buffers were cold: its sessions waited for reads ten times as much as T1's |

## T1 after the work on speed

Commit 479790f9, on other machines. **All runs of this commit predate the removal of its omitted target checks,** which saved 8 to 9% of a write's CPU on one machine and rejected a valid write. They were not repeated.
After the first run, the two nodes' machines that had lost most time were exchanged. Another then lost as much.

| | f96e94d4 | 479790f9 | 479790f9, `seed=2` | Limit |
|---|---|---|---|---|
| Violations | 0 | 0 | 0 | |
| The whole storm | 61.2 s | 61.1 s | 60.9 s | 60.4 s |
| A device's lists: typical; p90; p99; last | 350; 552; **714**; 1,497 ms | 357; 828; **1,893**; 4,063 ms | 340; 839; **2,220**; 3,698 ms | 245; 299; **435**; about 1,000 ms |
| The p99 of each shard | 650, 676, 695, 905 ms | 521, 728, 1,180, 2,858 ms | 528, 578, 676, 3,036 ms | |
| The most that a node or primary of that shard lost to its host | 0, 12, 1, 11% | 3, 5, 15, 58% | 4, 2, 8, 52% | |
| All queries: typical; p99 | 783; 1,406 ms | 833; 2,909 ms | 800; 3,609 ms | 550; 1,000 ms |
| Devices that sent summaries | 14% | 0.05% | 0.1% | |
| The primaries' CPU per write | 0.61 ms | 0.47 ms | 0.46 ms | 0.118 ms |
| Devices finished: 50%; 90%; the last | 30.4; 54.5; 61.2 s | 30.5; 54.4; 61.1 s | 30.5; 54.5; 60.9 s | |
| Device hosts finished | 60.5; 60.6; 61.2 s | 60.4; 61.0; 61.1 s | 60.3; 60.8; 60.9 s | |
| First sync, by device host | 158; 188; 208 s | 193; 223; 273 s | 188; 283; 373 s | |

| Machines, with `seed=1` | Computing | Sending | Waiting for the disk | Stolen | Idle | They waited for |
|---|---|---|---|---|---|---|
| 4 primaries | 33% | 4% | 2% | 5% | 56% | Arrivals. 1.7 sessions ran, 1.5 waited for the standby, 0.4 for the WAL and 0.2 for reads |
| 4 standbys | 12% | 4% | 1% | 0% | 82% | The primary's WAL |
| 8 nodes | 35% | 10% | 0% | 11%; **58% on one** | 44% | Arrivals and pushes |
| 20 device hosts | 18% | 2% | 0% | 3% | 77% | Their links |

**The last were last because of a slower machine.** In both runs, all 202 of the slowest 1% were on the one shard where a node lost over half of its time. Their backlogs were ordinary (72 and 88 writes), and even their TLS handshakes took
260 to 280 ms in place of 90. The three shards that lost at most 4% had 521, 528 and 578 ms, which is 1.2 to 1.3 times the limit; such shards had 650 and 695 ms before.

**What stands in the way: a node that is slow, but follows the stream, keeps its devices.** Its peer was 37 and 48% idle meanwhile. Moving devices by the time that a node takes for them was not tried.

## T14 after the work on speed

All columns have the same primary, standby and nodes. The limit is 0.42 s at p99, and 0.118 ms per write.

| | 0.4.0 | f96e94d4 | eca782a8 | c0d76979 | 479790f9 | 479790f9, `seed=2` |
|---|---|---|---|---|---|---|
| Violations | 0 | 0 | 0 | 0 | 0 | 0 |
| Lists: typical; p99 | 9.9; 17.9 s | 22.5; 51.4 s | 13.2; 23.6 s | 7.9; 21.5 s | 14.6; **30.0 s** | 6.6; **17.7 s** |
| Devices finished: 50%; 90%; the last | 40; 67; 73 s | 51; 98; 110 s | The last: 76 s | 38; 71; 80 s | 43; 79; 88 s | 36; 66; 73 s |
| Writes per second | 16,000 | 10,600 | 15,300 | 14,600 | 13,300 | 16,000 |
| The primary's CPU per write | 0.39 ms | 0.62 ms | 0.41 ms | 0.41 ms | 0.45 ms | 0.39 ms |
| The primary: computing; sending; stolen; idle | 85; 6; 1; 8% | 87; 5; 1; 7% | 84; 6; 1; 9% | 79; 5; 2; 14% | 81; 6; 3; 9% | 85; 7; 1; 8% |
| Its sessions: running; waiting for the standby; for the WAL | 11; 7; 8 | 14; 4; 5 | 12; 8; 8 | 11; 8; 7 | 10; 12; 9 | 11; 10; 10 |
| Running pushes; running fetches | | | | 10.3; 0.3 | 7.6; 1.6 | 8.0; 1.7 |
| Devices that sent summaries | 37% | 8% | 35% | 0% | 44% | 14% |

On c0d76979 two device hosts lost a third to a half of their time, and were then replaced. In the last two runs the standby was 83% idle, the nodes 47 to 50% and the device hosts 44%. The last devices waited for the others, as before.

**What stands in the way is the primary's CPU.** The regression since 0.4.0 is gone, and no more. No queue forms at about 0.31 ms per write. Two runs of one build differ by more than the last four builds do.
Pushes take three quarters of the running sessions, and fetches a sixth. The share of summaries is constant within a run and goes by depot, so the outage probably begins while the first sync's devices are still being moved between the nodes. That was not tested.

## T5 and T4 after the work on speed

| Case | f96e94d4 | c0d76979 | 479790f9 | Limit |
|---|---|---|---|---|
| T5: devices finished, 50%; 90%; the last | 106; 179; 198 s | 100; 153; 169 s | 67; 118; **173 s**, and 99% after 131 s | About 30; 54; 61 s |
| T5: writes per second until the 90% | 12,700 | 14,800 | 19,100 | 41,900 arrive |
| T5: the primary's CPU per write | 0.52 ms | 0.38 ms | 0.31 ms | 0.118 ms |
| T5: violations | Not checked | **7** (P2, P5) | **9** (P5) | |
| T4: lists, typical; p90; p99 | 0.42; 6.2; 8.5 s | | 0.38; 4.6; **7.8 s** | 0.25 s at the median, and about 5.4 s at p99 |
| T4: violations | 0 | | 0 | |

The machines differ between the columns. **No time of T5 counts,** because of the violations, and because the hosts of the reconnecting devices were over 90% busy for much of it. The report judges the mean of all hosts, and so did not warn of that in the last run.
There the primary computed for 78% of its cores and sent for 6%, and the nodes for 57 and 16%. From 80 to 90 s the throughput fell to 8,750 from 29,000, when a node left the relay and closed a database connection as silent. So T5's 85% of the peak is missed too.
[The last device](bugs/untraced-failures.md) was last for another reason than the queue. The violations are probably [the checker's](bugs/checker-reports-kept-row-with-confirmed-copy.md) and
[the simulator's](bugs/light-device-stays-current-on-a-saturated-host.md).

In T4 the slowest devices still arrive as the primary dies. They wait 5 s for the promotion, and then for the stream and the backlogs that have queued. The queue was gone by 42 s instead of 48. Before the fault, that shard's p99 was 450 to 490 ms.

## The model

With only its cost per write changed from 0.40 to the measured 0.62 ms, and equal primaries, `testing/capacity_model.py` gives 0.73 s for T1 and 50.4 s for T14 on f96e94d4, against 0.71 and 51.4 s. Its constants are still those of 0.4.0.
It knows neither stolen time nor hydrations during the storm, nor that a backlog's upload and execution overlap.

## Mistakes

- A full disk ended three runs. Of these machines' 24 GB, the seed and its archive take 19. In the first T4 the second standby's disk filled, so the new primary could not commit, and the check rightly failed with unfinished writes (P1, P4) and no wrong result.
  In the first T5 the primary's did, and in the second a checker's.
- I took T14's 3,000 fetches a second for a large cost, then measured them at 2% and dismissed them. In the two later runs they were 16%.
- I doubled T5's device hosts, but kept 1,000 devices per process, so the first five hosts still got every device that reconnects.
- The sampler counts a reaped child under its parent's name, so a program's CPU jumps when a child exits. The tables take the programs' CPU only for PostgreSQL and the tunnel.
