# The storm at full scale

300 million rows and 40,000 devices on virtual machines with at most 8 cores and 24 GB of free disk
each. Their network is a user-space tunnel with a round trip of about 3 ms, and their speed differs:
under the same load, one primary was 15% busy and another 70%. [The figures of the first release](first-release-figures.md) are the results.

## Fitting the roles on small machines

| Problem | Options | Choice |
|---|---|---|
| A shard is 14 GB, so its seed, primary, standbys and replay copy do not fit on one machine | Base backups from the primary; copies of the seed | `member` runs one server on a copy of the seed, in place. Each machine keeps the seed compressed (5 GB), so a reset takes 25 s and no network |
| One replay database took 383 s for 115,000 writes, and a shard has 300,000 | More copies on one machine (no disk); exported snapshots (lock waits) | `check-shard --part`, on the device hosts, which are idle by then: about 6 minutes for 1.2 million writes in 20 parts |
| Each process downloads each large set of its devices once. Devices were dealt to hosts one by one, so every process had several regions | Fewer processes; consecutive devices | Whole processes of 250 consecutive devices are dealt to the hosts |
| One dispatcher made about 1,100 transactions/s across the network: 12 minutes for the outage | More connections; one per shard | One per shard, on the primary. All draw the same devices, and each keeps its own, so the skew is unchanged. 2 to 4.5 minutes |
| Fixed phase times must allow for the slowest machine, and the first sync took 3 to 7 minutes | | `--schedule-from-input` |

Shards share nothing during a storm, so the node, cold, primary and overload cases each ran on one
shard with a quarter of the fleet, all four at once. That costs as much as one full run.

## What the runs found

- **The node chose P-384.** A profile had P-384 at its top although the device offers X25519 first and
  the certificate is P-256. rustls ranks P-384 above both whatever their order, and asks for it with a
  HelloRetryRequest. The test client offered only X25519, so the tests could not see it. It was 30% of
  the samples of a node under a herd, and a round trip on a device's first connection.
- **Refusals starved hydration.** With 5,000 new devices per node, a refused device came back after
  1 to 2 s, and each refusal is a TLS handshake: 1,000 per second, with 300 views hydrated per second.
  The P-384 fix alone gave 2,200 refusals and 350 to 800 views per second. Retry times that are spaced
  4 ms apart gave 350 refusals and 850 to 1,100 views per second. These are single runs on different machines.
- **Hydration bounds every case that loses views.** A node with three cores hydrates 1,300 to 2,100 views per
  second, at 25 per device. The survivor of two nodes needed 45 s for its peer's devices, and two empty nodes 75 s for
  the shard. Views kept warm on a second node were not built.
- **A lost slot costs minutes.** After a promotion on PostgreSQL 15, each node refetched all its 110,000
  views before it admitted devices (75 s), and then scanned its 16 sets again. No write was lost, but 150 s
  after the kill the large sets of 7,808 of 10,000 devices were still stale, which violates P4.
- **With failover slots it costs 50 s.** On PostgreSQL 18 the stream resumed 6 s after the kill, but the
  last lists settled after 52 s. The nodes had closed sessions meanwhile, and one node's views then grew from 134,000
  to 160,000, so devices probably came back on the node that lacked their views. Keeping sessions, or
  their affinity, through a short loss of the stream was not tried.
- **A full device is the tail.** A changed row rewrites its compressed page, so a region's changes made a
  device write about 1 GB in 30 s. Light devices, which only verify the deltas, do not show this.
- **Overload failed its check.** With 2.5 million writes on one shard, the primary's CPU allowed 15,000 to
  22,000 per second. Full devices' sets were still behind at the deadline (8 P4). In one P5 violation, a
  device confirmed a large set, and 250 ms later a new list started at an earlier position. The cause was in the
  device; see `simulation.md`. That check took about 25 minutes in five parts.
- **A standby with two cores bounded the tenth.** With the whole fleet's arrival rate on one shard, commits
  waited for it in two thirds of the samples, while the primary was half idle.

## Wrong guesses and mistakes

- The first rehearsal ended 6 s after the last device was idle, and so did the second. The second
  then had 16 P4 violations; all that the report lists are large sets of full devices that were still
  being applied, 18 s after the last write. The script had not given them P4's 30 s. Later runs wait at least 35 s.
- I restarted the nodes of the first full run for the P-384 fix, expecting the first sync to finish
  sooner. It was already 60% done and accelerating, and cheaper handshakes mostly bought more refusals.
- A second full run, with batched pushes, lost the machine of one primary before its window. So there
  is one full-scale result, and its lists p99 of 1.6 s against 0.9 s on one and two shards may be due to
  the older build, the slower machines or the size.
- Eight `tar` processes that extract into one tree race to create its directories, and one lost a file.
- One replay server found its reserved port taken. These machines' ephemeral ports begin at 16384,
  inside the range from which `PortReservation` draws. That part was run again.

## The second series

These runs have warm views, set-based pushes, backlog-first admission, the `dist` profile and PostgreSQL 18,
and their settle times include backoff. One shard each, on ada4208, with a slot per node. Times are in
seconds, as p50 / p99 / maximum, and every run had 0 violations unless it says otherwise.

| Case | Lists | All queries | Other | First series |
|---|---|---|---|---|
| T1 | 0.62 / 0.98 / 1.4 | 1.07 / 1.77 / 2.08 | Full devices: all in 2.0 | Full size: lists p99 1.63, maximum 32.1 |
| T2 | 0.72 / 2.55 / 3.25 | 1.19 / 3.33 / 10.7 | The killed node's 3,691 devices: 3.1 / 8.4 / 9.5 | Lists p99 36 |
| T3 | 1.48 / 5.28 / 7.68 | 121 / 177 / 181 | Freshness p99 56; 1.3 MB per reconnect | Lists p99 58; all in 137 |
| T4, 4-core standbys | 0.95 / 20.2 / 25.0 | 1.47 / 20.2 / 25.0 | Last lists 33.5 after the kill | 51.6 |
| T5 | 25.1 / 62.3 / 68.9 | 25.5 / 63.5 / 69.4 | All at 117; 22,100 writes/s | Lists p99 106; 16,500/s; failed |

- **With warm views, T2 is bound by the engine's thread.** The survivor fetched no more than before the kill. Its
  engine was 89% busy at 640 resumes per second, and about 1,000 devices were refused once, which is the tail.
- **T3 traded its sets for its lists.** Lists are ten times faster, because set builds give way to them, and the last set is
  44 s later. Devices land on either empty node, so each built the sets of all five regions: 43 million rows.
  The scans waited for the node (`ClientWrite`), whose cores were busy for two minutes after the storm.
- **T4 measured my sizing.** The promoted standby had half of the primary's cores, and was 95% busy until the end.
- **T5 moves its bottleneck.** The primary was 85 to 95% busy for the first minute. Then the nodes and
  the device hosts were, since every write goes to the devices of its depot and region.

### The full run

On bdc571e with the relay: lists 0.65 / 1.07 / 1.38, all queries 1.09 / 1.85 / 2.51, and 1,478,427 results checked. Its p99s are within 10% of the single
shard's, so a quarter can stand for the whole. The first series had 1.63 at p99 and 32.1 at most, without backoff.
Backoff and the three handshakes are 365 ms of every settle time. The tail is the devices with the longest backlogs, and it is flat over the window.

### T2 did not reach 5 s

| Build | Nodes; the killed one | Its devices | Their lists | Arrivals' lists p99 |
|---|---|---|---|---|
| ada4208 | 2 of 3 cores; a slot per node | 3,691 | 3.1 / 8.4 / 9.5 | 2.55 |
| acc9369 | 2 of 3 cores; the relay | 3,703 | 4.7 / 9.2 / 10.6 | 2.70 |
| 7e7517b: fewer polls, views published ahead, a longer queue | The same | 3,505 | 3.6 / 9.1 / 10.5 | 2.70 |
| 7e7517b | 3 of 2 cores; the relay | 2,557 | 3.2 / 8.6 / 8.7 | 3.17 |

These are single runs, the first three on the same machines. The changes of 7e7517b gained a second at p50 and nothing in the tail: the survivor
still resumed 450 to 700 devices per second, and refused about 600 when their 4 s in the queue ended. Its engine was 90% busy by the wall clock,
on three cores that TLS and compression also filled.

I expected three nodes to halve the time, with two engines for a third of the devices. Affinity is by region and a shard has five, so one survivor got 1,700
devices and the other 1,000. With two cores, the first resumed 350 per second and refused 600, which then went to the second.
Not tried: waiting longer instead of refusing a device whose views are warm, and a finer affinity claim.

### T4 with standbys of the primary's size

On acc9369, where devices wait on their own node through a failover: lists 0.90 / 11.1 / 15.4. The connected devices had recovered 10.2 s
after the kill (13.4 before), and the last device that took over 2 s settled at 26 s (33.5). The build and the machines both changed, so neither has its own figure.
The nodes still close their sessions after 4.5 s without the stream, and then refuse 3,000 to 4,000 connections per second each.

### Shards

With two cores for each primary and node, one shard gave a lists p99 of 1.54, 1.55, 3.07 and 6.09 at 60, 90, 120 and 160 arrivals per second. From 120 on, even
the TCP stage was slow: the device host was the limit. So the published runs pin the primary and the node to one core each.
Eight shards missed 2 s at 40 per second and shard. The primary of one lost up to 12% of its time to its host, and that shard's p99 was 1.1 to 4.9 over the window
where most others had 1 to 2. I then chose 36, because it is 80% of the single shard's 45, and cancelled a run at 50 before its window.

`connections.toml` was not run. These machines have a hard limit of 20,000 open files per process, and its 100,000 devices need dozens of device hosts.

### Other runs

- `storm_faults.toml` as written, on ada4208 with Patroni: 485,342 results, all checked; lists 0.74 / 1.83 / 3.49, and recoveries 0.52 / 0.85 / 1.47.
- In `storm.toml` the primary was 57% busy. On average 8.5 of its sessions waited for a depot's advisory lock and 9.8 for the standby, and 2.6 ran.
  All arrivals are from 40 depots there, against 400 in `storm_sustained.toml`, where 1.2 waited for the lock.
- `storm_cold.toml` beat `storm.toml`. It has half the rows, and an empty node prefetches its devices' views in the 3 s before the window.
- The first `storm_sustained.toml` lost a device host's machine at its end, so it has no check and no figure.
- `freshness.toml` had a p99 of 51, 45 and 27 ms on an idle 4-core machine, and 199 ms once on 8 cores of a machine that was compiling.
- `check.measures_changes` with 200 full devices and 1.55 million rows stalled a 16 GB machine, probably for memory, since each holds all its rows twice. Ten are enough.
- Two of five primaries seeded more slowly than the others. I swapped them with the fastest device host of their shard before any timed run.
- The check takes as long as the run: 4 minutes for T1 in 20 parts, and 22 for one shard of T5 in five.

## The third series

One shard (`storm_shard*.toml`) with `plans/shard.toml`: eight 8-core AMD EPYC virtual machines, PostgreSQL 18, the `release` profile, and 10 full and 9,990 light devices.
It differs from the second series in having one standby, no huge pages, no `dist` profile, and both 3-core nodes on one machine, whose tunnel takes about another core.
So the two series do not isolate the change of the code; 4f7e059 was not run again. Every row is a single run, and all but T13 share their data. Most runs after the second set
`check.convergence_timeout_s=30`, half of the default. Times are in seconds, as p50 / p99 / maximum.

| Case | Commit | Seed | Lists | All queries | Freshness p99 | Violations | Other |
|---|---|---|---|---|---|---|---|
| T1, WebSocket | bc33cdf* | 6 | 0.73 / 1.57 / 2.30 | 1.22 / 2.41 / 3.20 | 0.75 | 0 | The nodes' machine lost 20% of its time to its host, and was replaced |
| T1, three transports | 5b81c11 | 7 | 0.57 / 1.40 / 2.27 | 1.03 / 2.34 / 3.49 | 0.62 | 0 | Invalid times: the device hosts were 88% busy (`many-machines.md`) |
| T1 | bf87249 | 8 | 0.37 / 0.99 / 1.63 | 0.74 / 1.73 / 2.41 | 0.48 | 0 | 104 kB per reconnect; 3.9 MB per device, without its store |
| T2, WebSocket | bc33cdf* | 6 | 0.74 / 2.59 / 3.67 | 1.25 / 3.25 / 4.37 | 1.83 | 0 | 2,429 lost connections: 1.15 / 2.14 / 2.43 |
| T2 | 5d9f15c | 7 | 0.50 / 2.69 / 3.84 | 0.91 / 3.61 / 8.74 | 5.14 | 0 | 3,905 lost connections: 3.84 / 7.05 / 7.39 |
| T2 | 73d7ed4 | 8 | 0.43 / 1.78 / 3.34 | 0.84 / 2.41 / 3.87 | 1.47 | 0 | 3,147 lost connections: 1.77 / 2.10 / 2.19 |
| T3, one partition | b285827* | 6 | 4.29 / 14.6 / 17.3 | 4.69 / 15.0 / 17.6 | 27.0 | 0 | The nodes' machine lost up to 19% of its time, and was replaced |
| T4 | b285827* | 6 | 0.67 / 10.4 / 14.5 | 1.24 / 10.5 / 14.6 | 1.35 | 0 | No connection was lost, and no view was reset |
| T12, three transports | b285827* | 6 | 1.31 / 4.78 / 12.6 | 2.54 / 12.7 / 20.4 | 1.74 | **3** | P5, on one device: stale results were newer than their time of confirmation |
| T13 | 3fd4d45 | 6 | 1.05 / 6.08 / 13.3 | 1.48 / 6.26 / 13.4 | 0.83 | 0 | |

\* With the simulator's commits that landed next.

**None of these cases reached its required figure**, except that T3's large sets did.

- **T1** spends 6 ms on backoff and 213 ms on the two round trips until the node's first frame. The tail is the stage after it: 180 ms on average, and 715 ms for the slowest 1%.
  The nodes use 30 ms of CPU per device. In the first run, 70% of a node's samples were on the connections' threads, and over a third of those in the kernel.
- **T2's** slowest arrivals wait 1.5 to 2 s for their checkpoint in all three runs. In the second, the survivor gave up on the relay only after its timeout of 1.5 s. Probably a killed process of 6 GB closes
  its sockets only after it has freed its memory; that was not tested. In the first run the killed node had only a third of the devices. The third has 3fd4d45, which admits warm resumes sooner.
- **T3** loads each set from its snapshot in 0.3 to 0.8 s, where the scans took three minutes. Its lists are nearly three times slower than in the second series. The engines were 40 to 60% busy
  and the primary 35 to 65%.
- **T4** had its stream back 1.3 s after the promotion began. The rest is the backlogs that had queued. Pushes then waited for the standby six times as often as they ran,
  and that standby shares the nodes' machine, so the layout is a part of this figure.
- **T13** saturates the primary for its first 15 s (85% busy). The 10 s after the second bulk transaction double the system time of the nodes' machine.

### Real packet loss

The network between the device hosts and the servers had a round trip of 150 ms and lost 2% of the packets each way. The machines' MTU was 60,000, so the sockets of the reconnecting devices were
limited to segments of 1,460 bytes. The kernels use BBR. One run had all three transports, as link classes.

| Transport | Devices | Lists |
|---|---|---|
| TLS with early data | 2,304 | 1.14 / 3.77 / 6.08 |
| WebSocket | 1,239 | 1.55 / 4.54 / 7.31 |
| QUIC, of which 177 settled over TLS | 1,486 | 1.35 / 6.08 / 12.6 |

Noticing the link and the TCP handshake take 0.52 s together on average. The slowest 1% spend 3.9 s after the node's first frame. A reconnect had 134 kB, which is 1.07 s at this rate.

### The fault matrix

On 5d9f15c and PostgreSQL 15, with four or five runs at once on each machine.

| Partitions | Passed | Failed | Not finished |
|---|---|---|---|
| 1 | 51 | 5 | `overload` |
| 4 | 52 | 5 | `overload` |

- A paused or partitioned primary gave hundreds of P5 violations, with stale results that were newer than their time of confirmation. a243753 is the fix.
- Six runs had a P2 violation in `my_jobs_with_incomplete_tasks`. In the one that was diagnosed, a pending write had admitted a job that was reassigned meanwhile, and the job stayed after the device completed its last task.
  88b8960 makes the checker accept this, because the device has no list of that job's tasks.
- `overload.toml`, run alone, stalled with 46 of 130 devices settled. The views were above `view_memory_mb`, and new subscriptions stayed `loading`.

`storm_faults.toml` as written, on four machines and bc33cdf*: 473,063 results, all checked, and 0 violations; lists 0.82 / 2.20 / 2.80, and recoveries 0.48 / 1.12 / 2.06.

On 4acbf92, with the default of four partitions:

- 57 of the 58 workloads pass. `overload.toml` still stalled in three runs of three, at 92, 93 and 105 of 130 devices, so 09586f0 did not fix it. On bc33cdf* it stalled at 124.
  ea19684 came later, and was not run here. The check of a stalled run had not ended after 6 minutes.
- `storm_faults.toml` as written has 487,474 results, all checked, and 0 violations; lists 0.55 / 1.88 / 2.49, and recoveries 0.31 / 0.99 / 1.52.
- `freshness.toml` (T6) on one idle machine has a p99 of 25, 22 and 24 ms with three seeds, against the required 20.

T5, T11, T14, T15, T16, T4 on PostgreSQL 15 and the four-shard size were not run. At most 16 machines were available, and a run takes 12 to 15 minutes.

## The fourth series

The layout of the third series on 16 new machines, in two groups. Two things differ in the method.

- **The primary and the first standby have huge pages**, except where a row says otherwise. With 4,300 pages reserved, PostgreSQL silently used none; it needed one more, and got 4,500.
  With them, the database's CPU in T2 fell from 164 to 136 s with one binary.
- **The clocks are set before each run**, from the third T3 run on. They had drifted apart by up to 130 ms in an hour. A change that seems to precede its commit is matched with a later one, which gave a
  freshness of 20 s in T13. The freshness of the third series has the same doubt. Settle times use one clock.

Times are in seconds, as p50 / p99 / maximum. These runs are of 092ab24, and each had 0 violations among about 375,000 checked results.

| Case | Seed | Lists | All queries | Freshness p99 | Other |
|---|---|---|---|---|---|
| T1 | 6 | 0.34 / 1.50 / 2.19 | 0.84 / 1.59 / 2.19 | 0.89 | A push took 0.5 s in the first 4 s, nearly all in `SyncRep`, and 20 to 60 ms in most later seconds. The cause is not known; the primary lost 7% of its time to its host |
| T2 | 7 | 0.44 / 2.13 / 2.95 | 0.91 / 3.03 / 3.87 | 1.62 | 3,704 lost connections: 1.78 / 2.27 / 2.59. The nodes' machine lost 14 to 20% of its time. Lists p99 before the fault: 0.84 |
| T3 | 8 | 0.74 / 2.70 / 3.57 | 1.28 / 2.77 / 3.57 | 28.3 | |
| T4 | 6 | 0.42 / 10.6 / 11.8 | 0.89 / 10.6 / 11.9 | 1.73 | Lists p99 before the fault: 0.59 |
| T12, simulated loss | 6 | 1.03 / 2.37 / 3.09 | 2.10 / 4.05 / 6.37 | 0.36 | The slowest 1% spend 1.6 s until their TCP connection |
| T13 | 6 | 0.44 / 1.41 / 3.16 | 0.93 / 2.45 / 3.17 | 0.34 | |

- `storm_faults.toml` as written, on four machines: 467,979 results, all checked, and 0 violations; lists 0.45 / 4.93 / 6.91, and recoveries 0.33 / 5.43 / 7.03. **The third series had p99s of 1.9 and 1.0 s.** The difference was not diagnosed.
- `freshness.toml` had a p99 of 75, 33 and 24 ms on a machine that was collecting another run's check, and 19, 88 and 14 ms on three idle ones.
- `peer_cold.toml` with the node on 2 of 8 cores: 4.15 ms and 265 kB per device. Its device hosts were saturated, so it has no valid times.

These runs were made during the work. Only the first T1 was checked, with 0 violations. The builds between 9b318db and a15f993 were not committed.

| Case | Build | Lists | Other |
|---|---|---|---|
| T1, seed 8 | d450e71 and most of a15f993 | 0.30 / 0.56 / 1.07 | All queries 1.22 at p99; freshness 0.18; 21 ms of node CPU per device |
| T1, seed 7 | The same | 0.32 / 0.63 / 0.92 | All queries 1.29; freshness 0.25 |
| T2 | About 9b318db, with huge pages on the nodes and none on the primary | 0.36 / 1.37 / 2.14 | 3,458 lost connections: 1.03 / 1.33 / 1.48 |
| T2 | The same binary, with huge pages only on the primary | 0.39 / 1.80 / 3.61 | 3,519 lost connections: 1.54 / 2.10 / 2.25 |
| T13 | About 9b318db, with huge pages only on the nodes | 1.01 / 5.49 / 10.0 | The primary was 90% busy at 11,000 writes/s |
| T13 | c05f3dc with counted versions, and huge pages only on the primary | 0.55 / 2.02 / 3.69 | It was 65% busy at 16,000 writes/s |
| T4, with T13's depots | The same | 0.54 / 10.4 / 14.7 | |

So T1 and T2 each met their figures on nearby builds and missed them on 092ab24. Single runs cannot tell a regression from the machines. **Most of T13's gain is probably the primary's huge pages, not the code.**
`cold-start.md`, `set-rounds.md`, `node-cpu.md` and `database-failover.md` have the changes.

T5, T11, T14, T16, T12 with real loss and the four-shard size were not run. One T4 run and one check failed on a full disk.

## Figures that 0.4.0 has not repeated

**The figures of this section are from earlier commits.** They have not been repeated.

The storms are single runs of commit 092ab24 on one shard, on [separate machines](#method). One shard has a quarter of
Wicklow: 76 million rows and 10,000 devices, of which half reconnect in 60 s. Shards share nothing during a storm. Times
are at p99. T7 to T9, T11 and T15 were measured on other commits, on one machine.

| | Case | Required | Result | Verdict |
|---|---|---|---|---|
| T2 | A node is killed: its devices' lists | 2 s | 2.27 s | missed |
| T3 | Every node restarts empty first | lists 2 s; all 30 s | lists 2.70 s; all 2.77 s | lists missed |
| T4 | The primary is killed, on PostgreSQL 18 | lists 8 s | 10.6 s | missed |
| T6 | Freshness: quiet; in T2 and T3 | 20 ms; 2 s | 14 to 88 ms in six runs; 1.6 s and 28 s | missed, except in T2 |
| T7, T8 | One device with the 2 GB share | | See [large sets](../docs/large-sets.md#measurements) | T8 missed: the first sync was slower than in version 0.1.0 |
| T9 | Bytes per reconnect, in small storms | 1 kB plus 1.3 times the compressed changes | 817 bytes without a change; 1.24 times, and 2.3 times after the nodes lost their disks | missed after a lost disk |
| T10 | Node CPU and memory per new device, on one 8-core machine | 1.5 ms; 180 kB | 4.2 ms; 265 kB | missed |
| T11 | A node's throughput from 1 to 8 cores | 75% of linear | 60% for new devices and 65% for reconnects | missed |
| T13 | T1 with uneven arrivals and depots, and bulk transactions | lists 1.2 s | 1.41 s | missed |
| T15 | A device beside others' slow queries and writes, on one machine | 250 ms | At most 226 ms in seven cases; 1.0 to 1.7 s beside [a transaction of a million rows](../docs/contributing/isolation.md#measurements) | missed beside such a transaction |

T5 (500 writes on every device) has not been measured on that commit or since.
`journal/full-scale.md` has every run, and `journal/first-release-figures.md` has the figures of version 0.1.0.

### Bottlenecks

- In **T2**, the surviving node takes over 3,700 connections at once on its 3 cores.
- In **T3**, the slow devices are those of the first seconds, when no depot's lists are loaded yet. Devices without
  pending writes go last, so their lists stay stale for up to 36 s.
- In **T4**, the stream is back 6.3 s after the kill. The backlogs that queued meanwhile then wait for the remaining
  standby, which shares the nodes' machine.

### Method

The workloads are `workloads/storm_shard*.toml`, run [with the plan](../docs/contributing/machines.md) `workloads/plans/shard.toml` on eight 8-core AMD EPYC virtual machines. They have PostgreSQL 18
with huge pages and one standby, and two nodes with 3 cores each on one machine, built with the `release` profile.

The machines' speed varies by up to a factor of two, and so do the p99s. In T2 the nodes' machine lost up to 20% of its time to its host.

Links have a round trip of 80 ms and 2 Mbit/s. Ten devices store their large sets on disk. The others store their lists on tmpfs and only verify the sets' deltas.

### The workloads of the comparison with Zero

Zero has not been run again. Version 0.3.0 ran these workloads three times on such a machine, with the
`release` profile and 24 cores for the clients. Its CPU and throughput are worse than in the table above, so the ratios hold only for version
0.1.0. The application has no triggers.

| Workload | Figure | 0.3.0 |
|---|---|---|
| `peer_cold` | Server CPU per device; p99 | 3.0 ms (2.9 to 3.2); 1.05 s (1.05 to 1.20) |
| `peer_reconnect` | Server CPU per device; p99 | 0.88 ms (0.85 to 0.90); 0.27 s (0.26 to 0.29). In one run the clients exceeded 70% CPU, which distorts times. |
| `peer_push` | Mutations/s | 47,100 (45,600 to 49,600) |
