# Fault tests with real processes

`workloads/faults/` has every action on every target, the node faults again with a relay, and ten other
faults, each during a small storm in which every device writes once a second. `workloads/storm_faults.toml` combines four at
1,000 devices. The deterministic simulation has its own journal. Labels such as F12 and H10 are the prefixes that the tests' names had in
version 0.1.0.

## Every bug that the fault tests found

| Bug | Cause | Found by | Details |
|---|---|---|---|
| A rollback admitted a ghost (P2) | The image before a rejected write counted as the truth | The matrix | Below |
| A write just after a rejection admitted a ghost (P2) | It took the row's stale image from a query that was behind the rejection | A random mix of faults | Below |
| 1,000 full devices missed the deadline (P4) | One machine could not store and index their sets | `storm_faults.toml` | Below |
| A node on a full disk did not start, panicked, or never rebuilt a set | A required directory, a failing log write, eviction only above the budget | `full_disks.rs` | Below |
| A promotion was noticed 6.5 s late | The search waited for the silent host | Separate machines | Below |
| A database failover moved most devices to another node | They resumed on whichever node they were dialling | The full-scale run | Below |
| A device came back from an outage on any node | Each node had its own backoff timer | Settle times with backoff | Below |
| A write stayed pending for ever (P4) | An acknowledged push was lost in a failover, and the connection survived | Simulation | `simulation.md` |
| A task vanished at a restart (P3) | The incremental overlay missed it | Simulation | `overlay.md` |
| After a restore, a rejection was not reported (P1, two ways) | Only rejections above the device's sequence were sent | Simulation | `simulation.md` |
| After a restore, a reported rejection became an acceptance (P1) | A push was valid in every epoch | Simulation | `epoch-fence.md` |
| A new list started behind a large set (P5) | A confirmation overtook a held checkpoint | The overload run | `simulation.md` |
| A device with many rejections never got a checkpoint again (P1, P4) | Its verdict views were taken for large sets | Simulation | `simulation.md` |
| A row with a pending write left a large set (P3, two ways) | Sets had a weaker hold than lists | Simulation | `simulation.md` |
| A confirmed commit was lost | A member with an old disk won an election | H3 | `local-clusters.md` |
| A node exited when it started during a failover | Only its first step was retried | The promise check | `device-sync.md` |
| Refusals starved hydration | Each is a TLS handshake, and devices returned within 2 s | The full-scale run | `full-scale.md` |

A model found these by reading the code against the scenarios and the manuals. Each now has a test.

| Bug | Cause | Details |
|---|---|---|
| A dump restored into a running server passed the epoch check; a full queue never shrank; a damaged header kept a store shut | | `documentation-check.md` |
| A store replayed its writes into an unrelated database; a revoked device kept row images | | `device-sync.md` |
| Without a database, a device could dial two nodes in turn with no backoff | Each refusal replaced the advertised URLs with the *other* nodes, so the refusing node was forgotten with its backoff, unless it was configured | Below |
| A restarted device dialled its first configured URL | The advertised URLs were only in memory | Below |
| A standby with `fsync = off` was accepted | Only the primary's settings were read, although a standby's flush is what releases a commit | `settings.rs` |
| With `default_transaction_read_only` or `max_wal_senders = 0`, a node never named the fix | Neither was checked, and the first gives the error of a demoted primary, which is retried | `settings.rs` |

## A rollback admitted a ghost (P2)

Three runs failed: `devices_partition`, `half_open` and `node_partition`, all on one device.

1. A dispatcher reassigns job J during the outage.
2. The device closes J offline, and later writes a note on it. The note is rightly absent from
   `my_open_job_notes`, because J is closed on the device.
3. A checkpoint rejects the close, and does not yet reflect the note.
4. The rollback restored J's old image (mine, open) as the note's witness. So the note entered
   `my_open_job_notes` in the notification in which J left `my_open_job_details`.

The cause was treating the image before a rejected write as the truth, when the rejection is evidence
that it was stale. Values that a rollback restores are now displayed but are unknown for admission.
The regression test is `rejected_close_does_not_admit_a_later_note_on_the_reassigned_job`.

None of the three faults is needed: they only made a write land between a device's push and its
first checkpoint. `smoke.toml`, at 8 online writes per device per hour, almost never does that, which
is why the matrix writes 450 times as often.

## `storm_faults.toml` on one machine

| Run (release build, one shared 32-core machine) | Load average | Unsettled | Violations | Device CPU |
|---|---:|---:|---|---:|
| As the file has it | 440 | 48 | 362 of P4 | 1,289 s |
| The same, after the change to the first sync below | 460 | 237 | 1,948 of P4, 154 of P1 | 846 s |
| 10 full and 990 light devices, 20 per process | not recorded | 0 | 0 | 116 s |

No result was wrong for its position (no P2 or P3). The ten P1 examples in the report are all
rejections on devices that had no verdict at all by the deadline.

A profile at 200 devices had FTS5 at the top. The first explanation was that devices index their
large sets after the sets are `current`, while the simulator took `current` for the end of the first
sync. That was true, and the first sync was made to wait for `SyncStatus::has_background_work`. It was not
the cause: the next run was worse, with less CPU, which points to the disk.

From the code, each changed row of a large set rewrote its 64 kB page and tokenised the whole page
again, also when no indexed field had changed. Every closed job does that on the 500 devices of its
region. The third run supports this, since the same faults pass when few devices store large sets, but
it also has fewer processes and no fsync on most stores.

With the devices on machines of their own, the workload passed as written:

| Build | Results checked | Violations | Unsettled |
|---|---:|---:|---:|
| 072033f, with the simulator's `--device-host-program` | 421,753 | 0 | not recorded; the run passed |
| ada4208, which has Bloom filters in place of FTS5 | 485,342 | 0 | 0 |
| 73ef380 | 424,203 | 0 | 0 |

The last two are one run each on PostgreSQL 18 with Patroni, with the servers on one 8-core virtual machine and the devices on three
others. The machines were not the same in both, and their speeds vary, so the differences show no trend. Times are p50 / p99 / maximum, in seconds.

| Build | Lists after the outage | Lists after a lost connection | Freshness |
|---|---|---|---|
| ada4208 | 0.74 / 1.83 / 3.49 | 0.52 / 0.85 / 1.47 | 0.03 / 0.68 / 2.43 |
| 73ef380, built with `--profile dist` | 0.70 / 1.76 / 3.65 | 0.51 / 0.86 / 1.38 | 0.02 / 0.68 / 2.53 |

It was not run on one machine again, so what the new index gains there is unknown.

## Runs of the matrix

| Build | PostgreSQL 15 | PostgreSQL 18, with the relay |
|---|---|---|
| ada4208 | 35 of 35 pass | |
| c75f994 | 52 of 52 | 13 of 13 |
| e3831f4 | 52 of 52 | 13 of 13 |

Times follow the machine's load. `bulk_transactions` had lists max 9.9 s on c75f994 at a load average near 100, and 2.9 s on 8 idle cores.

These runs came after most fixes of the bugs of 5416902. Each is one run of a release build on PostgreSQL 15, on a 32-core machine that others shared.

| Build | Workloads | Result | Results checked | Minutes | Load average |
|---|---|---|---:|---:|---|
| 4e56893 | The matrix without `overload.toml`, two at a time | 61 of 61 pass | 1,120,278 | 29 | 53 to 174 |
| 4e56893 | `overload.toml` | Four [false alarms](bugs/overload-showed-wrong-results.md#a-false-alarm); settled in 43 s | 229,832 | 19 | 56 to 174 |
| Shortly before 03438bf | `overload.toml` | Passes; settled in 19 s | 205,252 | 9 | 52 to 91 in the storm |
| The same | `smoke.toml` | Passes | | 2 | 90 to 99 |
| The same | `storm_faults.toml`, on 12 cores | Passes; lists p99 3.4 s | 885,165 | 10 | Up to 279 |

`storm_faults.toml` had its data on tmpfs, where an fsync is free. I had stopped a first attempt during its first sync, when it had taken over 20 GB of the disk.

A second run of the matrix, shortly before 98b0083 and at load averages of up to 305, had three failures:

| Workload | Report | Cause |
|---|---|---|
| `late_verdicts.toml` | One of P2 | `bugs/list-skipped-a-member.md` |
| `relay_database_primary_partition.toml` | One of P5 | A false alarm. A job entered a list just before the partition and left it just after, so the node rightly confirmed the old rows. The checker now compares a `current` result with every state of its last 5 s, as it did for a `stale` one (`current_result_may_equal_a_later_state_than_its_time_requires`). |
| `overload.toml` | 52 of 130 devices missed the deadline | `bugs/untraced-failures.md` |

All three pass on d400061, at load averages of 16 to 32. `overload.toml` then settled in 17 s and took 4 minutes, with 199,687 results checked.

## The matrix after the new write path

The 72 workloads other than `key_move.toml` ran once each, one at a time, in a release build on PostgreSQL 15, at load averages of 50 to 200. The first 58 ran on 33f35235,
and the last 14 on a build with the changes of `failure-at-peak.md`. 71 passed, with 1.3 million results checked.

`overload.toml` failed: 80 of 130 devices missed the deadline, at a load average over 100. Its only violations were of the two rules that report unfinished writes and lists.
Devices kept settling, but only 570 writes a second were decided, and the database got 15 CPU seconds in 46 s. The devices' offline writes had also taken 126 s.
The load is the likely cause, but the workload has no passing run since the write path was rebuilt. Its check took over 10 minutes on one core.

The two bulk workloads took 14 and 18 s, before large transactions were received while open. The slow links passed, but showed that
[a node kept its devices](slow-failures.md#the-relay).

## Random mixes of faults

Each matrix workload has one fault. A script therefore drew workloads on the same base: two to four node faults in a row, mostly with
the relay, a fault of the primary or a standby, one of 30% of the devices, and random link faults, bulk transactions and low limits.

All 36 settled every device. One had the first false alarm below, and one a ghost for 0.2 s:

1. A device closes job J offline, and a dispatcher reassigns J.
2. An overloaded node's first checkpoint rejects the close, but `my_open_job_notes` is not ready and stays behind, with J as a witness.
3. The device writes a note on J. Its image of J comes from that query, without the rejected close: mine and open.
4. The query catches up, and the note enters it through that image.

It is the first bug again, with the write after the rejection instead of before it, so no rollback marked the values. An image now ignores all that was
known about a row before its last rejected write: the copies in lagging queries, and the images of earlier writes. Making only the rejected columns `Unknown`
would have admitted the row on a second `start_job`. The overlay's property test and the simulation miss this kind, because they accept any non-member that a pending write causes.

The fix first had a ghost of its own, at seed 1289 of the property test, beyond the 400 that CI runs. An ignored task was missing from a lookup that
still counted as complete, so `NOT EXISTS` admitted its job. A write that ignores a copy now stores no complete lookup.

**Still open:** 100,000 seeds of that test then had two failures, each of which ended its thread's share of the seeds with rejections. In both, a confirmed
member leaves a nested subquery's result while writes are pending, although a pending write has given it another witness. Seed 86913 is the price of this fix:
the new witness is a task with a rejected write, held only by a lagging query, so its link is now `Unknown`. Seed 70253 also fails without the fix. By its trace,
a task is reopened while its job's deletion is pending, so the write stores no image of the job. The deletion is rejected, and another write deletes the site's only
confirmed witness. In both seeds the device lacks the new witness's link, which the test excuses only when it does not hold every table.

Marking stale values in the stored image, instead of dropping them, should keep the first member. Treating a written row with an unknown link as a possible
witness of every member would keep both, but one such write would then stop members from leaving until it is confirmed. Neither was built, and the test is unchanged.

## Two false alarms

- **A row that P3 required was reported as a P2 violation**, in 1 of the first 18 mixes. A device logged a part on a job offline, and the
  job was reassigned. The part was still pending after the first checkpoint, so the device still listed it under its open jobs, and closed the job. The close
  took the job's image from the pending part, and so from the older position. Once the part was decided, the checker no longer tried that position, while
  its own rule for holds forbade removing the row. It now also tries the positions of the writes that were pending then and share an argument.
  The same logs, checked again, have one violation before that change and none after it. A model's review then narrowed it to equal
  names and scalar values, which the `job_id` of that case has; the logs were deleted by then.
- **17 light devices had an outdated large set (P4)**, in one of the runs on affinity below. A run ends when every digest equals a fresh query, and a light
  device has no digest of a set. With no full device in their region, nothing waited for the next delta, which comes every 2 s. This is
  from the code, since that run kept no logs. A run with light devices now continues for 5 s, within the same deadline.

## Tests that passed without testing anything

- **`database_primary_partition` caused no failover**, because it froze the wrong process (see
  `simulator.md`). With the right one, lists settle in 20 to 27 s instead of after the whole 35 s.
- **Node faults missed the storm.** With two regions on three nodes, a random node was often idle
  (`node_partition`: maximum freshness 160 ms during a 4 s partition), and the busiest node held the
  devices that never went offline. `node` now prefers nodes with connections, and in the `node_*`
  workloads every device reconnects.
- **The `relay_node_*` faults first spared the relay**, and so hit an idle node whenever it had both regions. They now choose as without one.
- **No device ever left a silent node.** Pauses and partitions of nodes lasted 4 s, and a device waits 5 s. The
  `*_long` workloads last 20 s, which also exceeds `wal_sender_timeout` and a relay's hold.
- **The overload tests stopped being tenfold** when the admission queue grew from 4 to 12 times `opening_count_max`. They now have 130
  devices and admit 13.
- **The small dataset had no large set**, so no fault touched their transfer. `small.toml` now lowers
  `set_row_count`.

## Wrong guesses

- The first sync of `storm_faults.toml` seemed to stall at 224 of 1,000 devices for 110 s. It had not:
  1,000 full devices were each storing and hashing their region's large sets, sharing the CPUs evenly,
  so nearly all finished together. It took 425 s in a debug build on a saturated machine.
- `disconnects` once had a median settle time of 4 s, which looked like backoff growing after every
  reset. Two more runs gave 0.6 s and 0.5 s. The machine was shared, so the likely cause is its load.

## Review of changes to the tests

A model that wrote none of them compared each change with the test that it replaced.

| Change | As strict? |
|---|---|
| The first sync waits for indexing, and may stall for 1,800 s instead of 600 s | No: no fault could interrupt indexing any more, and the wait had not been the cause. Both are taken back for workloads with faults. |
| The promise check expects `revision = 1` on a pending note | Yes. It is the column's default, and one value is now required where any committed one was accepted. |
| Node faults prefer busy nodes, and every device reconnects in the `node_*` workloads | Yes. The `stream_leader_*` workloads still hit the devices that stayed online. |
| `small.toml` has large sets | Yes. The rows of those queries were never logged, so no comparison is lost. |
| Beyond 32 pending writes, unchanged results are checked at every 16th write | No: a write that was shown up to 15 writes late passed. Taken back, with a test. |
| The deterministic simulation exempted a late push after a restore | No. The exemption is removed, with the fault. |
| The simulated application no longer reports its link | Stricter: settle times include the backoff. `reported_outage.toml` keeps the old case. |
| A light device's final position is that of its last checkpoint | Yes. Only a logged checkpoint that names the subscription advances it. |
| F29 holds its download at chunks 130 and 330 instead of 100 and 250 | Yes. Chunks are a quarter smaller, so these are the same bytes. |
| H10 expects the code `StreamLost` instead of `Unavailable` | Yes. It is still one exact code, and a more specific one. |
| With a relay, `stream_leader` is the node that holds the slot | Yes. Without a relay the choice is unchanged. |
| H2's history starts at its write's own result; H8's node does not prefetch | Yes. H2 requires the same sequence from the write on, and H8 now always has the unready view that it is about. |
| The checker tries the positions of earlier pending writes | Right in principle, but any equal value linked two writes. Narrowed. |
| A run with light devices continues for 5 s | Yes, since the deadline still ends it. |
| The promise check does not compare two lists from when only one is `current` until both are | Yes, for what is promised: a refused query delays no other. |
| The promise check requires a `loading` result to be empty, and no longer to show pending inserts | Different: it now checks that a query without a membership shows nothing, and so not P3 for such a query. |

## Not covered

- A partition of a database server is imitated by freezing its Patroni and its replication. Packets
  are never dropped, and no partition is one-way.
- In the matrix no disk fills up, and no power is cut: SIGKILL leaves unsynced writes in the page cache.
- The checker cannot follow a second failover to a server that was rebuilt, or a restore of the whole
  database, so each workload has at most one failover per shard.

## A link cut that did not cut

F12 failed once because the device did not push again. The test's proxy only signalled its connections
to close, and the test then released the held messages. By the code, a connection that was in the
middle of a poll could still deliver them, so the reply was not lost. `drop_connections` now returns
after that poll has ended. The test and its assertions are unchanged.

## A full disk on a node

The test mounts a 12 MB tmpfs in a user namespace, with the node's sets and its log on it. A limit on file sizes would need no
namespace, but fails no `mkdir` and gives another error than a full disk. It found three faults, one behind the other:

| Fault | Cause |
|---|---|
| The node did not start | Creating the directory of the sets was required, although only a build needs it |
| The node died at its first log line | When a log write fails, `tracing-subscriber` reports that with `eprintln!`, which panics on the same disk |
| A set never recovered | Unused sets were evicted only above `set_disk_mb`, which a smaller disk never reaches |

The same test of a device found no loss. One limit remains: a store that was closed cleanly has no `-wal` files, and cannot be
opened on a file system without free inodes. Keeping them needs `SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE`, after which a copy of the
main file alone could lack saved writes.

## The search for a primary behind a silent host

On separate machines, nodes found a promoted standby 6.5 s after its promotion when the old primary was silent. A search asked
each host once and then waited up to 10 s for the silent one. It now asks the standbys again every 250 ms during that wait.

## Backoff after an outage

Settle times first left the backoff out, because the simulated application reported its link. With it included, a device came back
on whichever node's timer fired first. While no host answers, a device now tries all nodes, best first, every 125 to
250 ms. In `cold_nodes` the backoff is then 104 ms of a reconnect on average.

## Staying on one node through a database failover

No node serves while there is no primary. A device went round the nodes, with a TLS handshake and its whole backlog each time,
and resumed on whichever it was dialling. At full scale that was 4,000 refusals per second on each node.

A node cannot tell a failover from its own partition, but a device can: every node refuses. So the device decides, and says in its
`Hello` why it has dialled.

`database_primary_pause` on PostgreSQL 18, with 40 devices of which 30 are light, at load averages of 80 to 140 on 32 cores:

| Device | Devices on another node afterwards, three runs | kB per reconnect |
|---|---|---|
| Goes round the nodes (ada4208) | 34, 26, 33 | 156 to 178 |
| Waits 8 s on its best node between rounds | 40, 2, 38 | 72 to 89 |
| Also marks its attempts on the others as fallbacks | 0, 0, 0 | 54 to 70 |

The settle times did not change, since rebuilding this dataset's views takes under a second.

The second row should have moved a tenth of the devices, the share of the time that they spend on the other nodes. But all lose their
connections in the same moment, so all try the other nodes together, every 9 s, and Patroni's lease ends near the second of these
rounds. Jitter would have left that tenth. Instead a node that has just recovered refuses a device that has a better one.

With 200 devices, the same change took the bytes per reconnect from 179 to 195 kB down to 68 to 72 kB (three runs each). The count of
moved devices is no use there: a node above its share of the load sends devices elsewhere on purpose.

| Not built | Why |
|---|---|
| Keep the sessions open without a stream | A node that alone has lost the database must send its devices away |
| Let every node wait, without a flag | A device would wait on a partitioned node while the others serve |
| A shorter timeout for a silent node | 5 s is two and a half heartbeats. Less needs more heartbeats, which keep a tablet's radio awake |
| A dial timeout below 3 s | One lost SYN takes 1 s, and a busy node's devices would leave it just when moving costs most. No test here has real packet loss to tune it with |

A model found two related faults by reading the dialer. A refusal now adds URLs and no longer replaces them, and the store keeps the URLs
of the last `Welcome`. They are used only while the configured URLs are unchanged, so that a store which is pointed at another
cluster never sends its new token to the old one. Neither was measured.

## A promotion that stranded the other standby

`h10_node_leaves_a_deposed_primary_that_keeps_its_connections` once waited 120 s for a new epoch. It promoted a standby beside a live primary. If a heartbeat
reached the other standby before that was repointed, it was past the fork and could never follow. The new primary then had no synchronous standby, and the node
rightly released nothing. The failed run kept no logs, but a delay of 1.2 s after the promotion gave the same hang, with "new timeline 2 forked off" in a server's log.
The test now disconnects that standby first, and passes with the delay too. Its assertions are unchanged.

## A last review of changed fault tests

| Change | Verdict of a model that did not write it |
|---|---|
| The overload tests have 130 devices and admit 13 | As strict in load, but only one session opens at a time, where two did |
| The narrowed link between pending writes | Stricter than its parent, and looser than the original rule. No test shows that unrelated writes stay unlinked |
| H10 disconnects the other standby first; the restarted node's test waits for a whole hint | As strict |
| `overload.toml`: `push_memory_mb` from 1 to 16 (52d7dac) | Looks weaker. The node refuses a value below 16 |
| `bulk_transactions.toml`: from 1.5 million rows and 300 devices to 400,000 and 100 (928ac3b) | Weaker, and restored in 1972193 |

The targeting of `relay_node_*`, F12's `drop_connections` and the process that a database partition freezes have had no review.

I tried 260 devices with two openings in `overload.toml`. The first sync stopped at 131 devices, apparently because their views fill its 64 MB. With 128 MB the first
sync ended, but I stopped the run at 130 s, without a verdict. The workload stays at 130 devices, which is close to that budget.

## Fault tests that changed after version 0.1.0

A model that wrote none of these changes compared them with 4f7e059.

| Change | Verdict |
|---|---|
| The overload test expects no refusal, and lost its bound on the number of views | No refusal is the new design. But the test became weaker: its 780 slices were below the admission minimum of 2,048, so no device queued, and nothing checked that an excess device causes no work. The assertion cannot return, because a locked table's slices now do not count against admission. `views/tests/views/admission.rs` tests the bound, but no test does with real processes |
| `overload.toml` and the promise check lost `opening_count_max` | The key is gone. The promise check still requires refused connections. `overload.toml` keeps its load and its other limits |
| A `no_route` outage ends with an event from the operating system | Weaker, since no test was left in which the device must find a route by itself. `outage = "unreported"` is the old behaviour, and `unreported_outage.toml` runs it |
| The storm waits until the nodes have loaded their peers' views | Right for a timed storm. It made every fault workload weaker, because no fault hit a node that was loading views. Their base, `small.toml`, now has `views = "loading"`, which does not wait |
| Pinned seeds of the simulation replay other histories, and seven overlay seeds were dropped | Weaker, and not restored. The six simulation tests with pinned seeds no longer test what their names say |
| Early data was left out of the simulation after seed 145 failed with it | A failing workload was dropped instead of diagnosed. 12b4136 put it back |
| A test's fetch retries a transient error | As strict: the engine does the same, the retries have a deadline, and a permanent error is still returned |
| A DDL test records the table's state between its steps | As strict. Each step still requires its invalidation, and `undone_ddl.rs` covers steps without a record |
| `recycle_wal` advances the failover slot | As strict. Without a node the slot would keep the WAL, and the test would never reach its subject |
| The warm-view tests start on one node, and the hint batch is 64 instead of 16 | As strict. The first fixes which node is the second, and the test's hints grew with the batch |
| The full-queue test advances time by 1 s | As strict. The checkpoint omits a list, so it is staged for that long |
| A QUIC test delays TCP instead of dropping it | As strict, because the test asserts its transport |

## A second review of four changes

A model that wrote none of them read these changes, and ran nothing.

| Change | Verdict |
|---|---|
| The test of an unready view has 20 devices, larger views and no backlog | As strict. It no longer covers that fault with a backlog, and its detection still depends on timing. |
| Write 8 of `push_conditions` now applies | Correct, because its guard holds without the rejected write. |
| The promise check dates a rejection by its report | It excuses nothing that the promises forbid. |
| The promise check lets a derived query's closed parent advance | Weaker. `find_vanished_row` exempts every write after `hidden_index`. It should exempt one only if the row's removal could have committed before the write was saved. Not fixed. |

## Slow nodes, relays, standbys and disks

The nine workloads with a slowdown, and the one with distant standbys, ran twice on a busy machine: in a release build before the holds, and in a
development build with them. Each slowdown lasts 10 s. All passed the first time.

| Fault | Slowest device, s | Freshness maximum, s |
|---|---|---|
| The primary has a tenth of the CPU | 1.9, 3.0 | 1.0, 1.5 |
| Its flushes take 100 ms longer | 2.9, 3.1 | 1.4, 1.5 |
| The only standby has a fiftieth of the CPU | 2.5, 2.3 | 1.1, 1.2 |
| The link to it has 200 ms and 1 Mbit/s | 10.6, 10.4 | 7.0, 4.6 |
| A node has a fiftieth of the CPU | 0.6, 4.6 | 1.8, 3.4 |
| Its link to the database has 200 ms and 1 Mbit/s | 0.6, 9.8 | 10.0, 10.1 |
| The relay has a fiftieth of the CPU | 3.0, 0.8 | 1.9, 0.5 |
| Its link to the database has 200 ms and 1 Mbit/s | 6.6, 10.2 | 10.1, 10.0 |

A slow link delays changes for as long as it lasts, and a slow relay does so on the healthy nodes too.

The second run of the slow relay reported one ghost. A task's job had been reassigned, and the task stayed for a pending write to that job. The device
then completed the task, and the first write was rejected. The task rightly stayed for its own write. The checker had forgotten where it was last a
member, because a result in between needed no other position.

## The matrix before version 0.4.0

72 workloads ran once each on ea1082bc, in a release build on PostgreSQL 15. All passed, with 1,251,593 results checked. They had 6 cores, which the promise check's checker shared for 7 minutes, on a machine with
load averages of 49 to 346. The first 16 ran two or three at a time, the bulk workloads alone, and the others two at a time, which kept those cores about 80% busy.

Seven ran on the shared disk: `key_move`, `partition_panic`, `set_tracker_panic`, and the primary's `kill`, `partition`, `pause` and `restore_old_disk`. Starting three database servers there took
up to 156 s, so the others kept their data on tmpfs. No fault of the matrix loses unsynced writes, but their times lack every fsync.

`overload.toml` was not part of this run. After its failure on 33f35235, it passed once on 4f40d61c on the idle machine, with no violation and a p99 of 15.7 s.
The matrix precedes the fixes below. `bugs/untraced-failures.md` has two doubts about its times.

## The whole promise check before version 0.4.0

Each run had 24 devices and a development build, and all but the last had seed 1.

| Build | Cores and storage | Result |
|---|---|---|
| ea1082bc | 3 that others shared, at a load average of 200; a saturated disk | Failed before its check: a device with 437 pending writes answered after 61.3 s, and the limit is 60 s. 19 of the other 23 had waits of over 8 s, several of them with no backlog, so the machine is the likely cause |
| ea1082bc | 6, tmpfs | Failed with five violations among 93,997 results and 17,446 writes. Both causes are below |
| Shortly before 5f888e41, with both fixes and the checker of ea1082bc | 6, tmpfs | Passed, with 106,962 results, 18,307 writes, 48 faults and all 13 scenarios, in 12 minutes. The timing differs in each run, so the two reproducers are the evidence for the fixes |
| 1dcbde40, seed 2 | 32, shared with a test run at a load average of about 40; tmpfs | **Failed:** seven devices had not settled 30 s after the load. See below |

### Seven backlogs missed the deadline

After the restore and two more minutes of faults, seven devices had 200 to 460 pending writes each, about 30% of which were then rejected. They advanced by up to 14 writes a second, and
32 to 311 writes remained at the deadline. The nodes logged only six serialization failures. The cost of writes in doubt is the likely cause, but I did not profile it, and the machine was busy.

The checker reported 205 violations. 194 are results that had not converged. The other 11 are `ExactlyOnce` and `Dependency`, each for a write above its device's last watermark: the checker takes
a write without a reported rejection for an applied one. I searched the database's history for the four edits of `Dependency`, and found none applied. That the other seven were rejected is inferred. The scenarios did not run.

### A rejected value stayed in a row

A device started a job, put it on hold, and the office reassigned it. After the start was rejected, the row stayed for the hold, and kept the start's `started_at` for 3.7 s.

The checkpoint with the rejection also brought a new version of the query. The test for holds had already logged the rejection, and no result had applied it yet. The rows that passed to the new version
were marked as reflecting every logged rejection, so it never rolled them back. They are now marked with the last rejection that their result has applied. The value shows only if the list is newer than the
rejected write's image, which is why one row of 74 was wrong. The test is `new_query_version_keeps_rejected_value.py`.

**Wrong guesses:** a restart, a deleted confirmed file, a list that loads after the write, used-up spare rows, and a later write that stores the row. 76 scripted histories with these were right.
The list of faults had the clue: this is the query that the run's deployment changes.

### Valid edits were rejected

Three of about 1,000 edits that followed a pending write of their note and a rejection were `dependency_rejected`. The oracle's trigger sees their arguments, so they ran trials.

A trial that ends with a serialization failure is followed by one with the write's own arguments, since a guard can raise that code too. If the conflicting transaction has ended in between, that one succeeds,
and the failure counted as a guard. The first trial is now repeated once, and only a second failure counts. The run kept no database log, so the cause comes from a script with a similar trigger:

| Script | Edits | Rejected | Repeated trials |
|---|---:|---:|---|
| One device | 120 | 0 | |
| 12 devices | 720 | 2 | |
| 12 devices, with the repetition, three runs | 2,160 | 0 | 13, which all succeeded |

Two such conflicts in a row still reject the write. The test is `transient_conflict_in_trial_rejects_write.py`.

**Wrong guess:** that the trigger's WAL position looked like a comparison. It only grows, so the last trial exempts it.

## Four earlier observations

| Observation | Cause | State |
|---|---|---|
| Four lists were `current` at an age of 7 s, on a starved device host | Only the client's task ended that status | A Rust `Subscription` now also ends it when it is read. The simulator reads events, which are still late while that task gets no CPU, so the same run would fail again |
| A needless `dependency_rejected` after a key's move | The new shard has no time for a position of the old one, so every earlier rejection counts as unknown, and every row as unseen. No failover is needed. The outside check found a second cause, so which one the original run had is unknown | Open: `key_move_rejects_write_after_reported_rejection.py`. Copying the times would not suffice, since the moved rows have the copy's commit time |
| A node on a healthy relay keeps its devices on a slow link | It has no evidence (`slow-failures.md`) | Open: `relay_subscriber_ignores_slow_database_link.py` |
| New sessions escape the push limit | Their first transaction outlasts the limit's timeout. With the 400 ms each that `failure-at-peak.md` suggests, a model admits more than the limit's own test allows. That it caused the failover's delay is still inferred | [Fixed](bugs/new-sessions-escaped-the-push-limit.md) |

A reader that has seen a result expire needs an event if a heartbeat then renews it, or the mobile SDKs would keep `stale`. An empty notification would have been the smallest change, but
programs index its first change. The client repeats the result instead.
