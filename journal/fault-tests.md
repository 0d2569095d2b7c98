# Fault tests with real processes

`workloads/faults/` has every action on every target, and ten other faults, each during a small
storm in which every device writes once a second. `workloads/storm_faults.toml` combines four at
1,000 devices. The deterministic simulation has its own journal.

## Bugs found

### A rollback admitted a ghost (P2)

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

### `storm_faults.toml` misses its deadline with 1,000 full devices (not resolved)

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
it also has fewer processes and no fsync on most stores. The workload as written has not passed, and
needs a run with the devices on a machine of their own.

## Tests that passed without testing anything

- **`database_primary_partition` caused no failover**, because it froze the wrong process (see
  `simulator.md`). With the right one, lists settle in 20 to 27 s instead of after the whole 35 s.
- **Node faults missed the storm.** With two regions on three nodes, a random node was often idle
  (`node_partition`: maximum freshness 160 ms during a 4 s partition), and the busiest node held the
  devices that never went offline. `node` now prefers nodes with connections, and in the `node_*`
  workloads every device reconnects.
- **The small dataset had no large set**, so no fault touched their transfer. `small.toml` now lowers
  `set_row_count`.

## Wrong guesses

- The first sync of `storm_faults.toml` seemed to stall at 224 of 1,000 devices for 110 s. It had not:
  1,000 full devices were each storing and hashing their region's large sets, sharing the CPUs evenly,
  so nearly all finished together. It took 425 s in a debug build on a saturated machine.
- `disconnects` once had a median settle time of 4 s, which looked like backoff growing after every
  reset. Two more runs gave 0.6 s and 0.5 s. The machine was shared, so the likely cause is its load.

## Review of changes to the tests

A reader who wrote none of them compared each change with the test that it replaced.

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
| The promise check does not compare two lists from when only one is `current` until both are | Yes, for what is promised: a refused query delays no other. |
| The promise check requires a `loading` result to be empty, and no longer to show pending inserts | Different: it now checks that a query without a membership shows nothing, and so not P3 for such a query. |

## Not covered

- A partition of a database server is imitated by freezing its Patroni and its replication. Packets
  are never dropped, and no partition is one-way.
- No disk fills up, and no power is cut: SIGKILL leaves unsynced writes in the page cache.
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
