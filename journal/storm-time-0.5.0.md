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
kept within a millisecond. Each case is one run with `seed=1`. `testing/sample_machine.py` ran on every machine, and `perf` at 99 Hz on primaries and nodes from 20 to 40 s.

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
| 51 | They downloaded 181 kB in place of 15, nine in ten after summaries. 46 are in two runs of neighbouring devices on one shard, so probably of two depots. These are the 46 longest times | 1,323; 922 ms |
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

The same commit. Nothing crashed, hung or answered wrongly in Muster.

| Case | Result | Where the time went |
|---|---|---|
| T5, with five device hosts. **Not checked** | The last device after 198 s; 12,700 writes/s. The bare statements need 37 s of 8 cores, so the limit is the 60 s of arrivals | The primary was 90% busy, at 0.52 ms per write. The device hosts were 77% busy, and a waiting device downloaded 650 kB of others' changes |
| T4; 0 violations | Lists 0.42 s typically, and 8.5 s at p99. The limit is the 5 s without a primary plus T1's | The slowest 1% arrived from 29 to 32 s. Those from 42 to 48 s still took 1.6 s, and the queue was gone by 48 s. The new primary's buffers were cold: its sessions waited for reads ten times as much as T1's |
