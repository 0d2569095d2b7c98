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

### The first sync ran on into the storm (P4, a bug in the simulator)

`storm_faults.toml` failed in a release build: 48 of 1,000 devices unsettled and 362 P4 violations, all
of them results that were right for their position but behind at the deadline. P1 to P3 held. The
machine's load average was above 400, and the devices used 15 to 22 cores throughout the window.

A profile of the same workload at 200 devices had FTS5 at the top: the devices were still building the
search indexes of their large sets. The SDK does that after a set is `current`, and the simulator took
`current` for the end of the first sync. So 1,000 tablets' one-time indexing competed with the storm
for one machine. The first sync now also waits for `SyncStatus::has_background_work`. The workload,
its seed and its deadline are unchanged.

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

## Not covered

- A partition of a database server is imitated by freezing its Patroni and its replication. Packets
  are never dropped, and no partition is one-way.
- No disk fills up, and no power is cut: SIGKILL leaves unsynced writes in the page cache.
- The checker cannot follow a second failover to a server that was rebuilt, or a restore of the whole
  database, so each workload has at most one failover per shard.
