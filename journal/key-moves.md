# Moving a shard key online

## The problem

A move meant stopping the key's writers and copying its tables by hand. A forgotten row vanished without an error. Each reconnect also asked
every other shard whether it had taken the device over, so each shard saw the whole fleet's storm, and a slow one added 2 s to every connection.

## How changes reach the target

| Option | Verdict |
|---|---|
| A publication with a row filter, the first design | Not built. A filter cannot follow a foreign key, and four of Wicklow's tables reach the region only through `jobs`. It also fences nobody. |
| Decode all changes, and filter in the command | Not built. A child's key at the time of its change needs its parent at that time. It needs a slot that survives a failover. |
| Row triggers record primary keys, and the command copies the present rows | Chosen. The fence needs triggers anyway. The record is logged, so it survives a crash and a failover, and repeating a round is harmless. |

Each round reads one snapshot, and brings every copied row to that snapshot before it adds a range. A copy whose ranges have different snapshots
would break a unique index when a value passes from one row to another. No snapshot lasts longer than a round.

The comparison is a second pass of such rounds. From then on each changed row is compared as well, so the fence compares only the last changes.
A digest of all rows inside the fence would take as long as the copy.

## The fence

| Option | Verdict |
|---|---|
| Lock the tables | It stops every key of the shard. |
| A flag that the trigger reads | A transaction that has read it can commit after the last round. |
| The trigger takes a shared advisory lock for the key's rows, and then reads the state | Chosen. The switch takes it exclusively. A kill releases it, and only a committed state refuses writes. |

A child's trigger reads its parent without a lock, so a parent that got the key meanwhile would bring a child with an unrecorded change. Such an update
is refused during the move. An old snapshot could miss the parent's key or the switch, so such a transaction locks the move's row, which fails if that is newer.

The devices pass in one transaction, with their ballots plus one. A ballot for each would need two synchronous commits per device, and every shard.

The source keeps the rows until `purge`. A target that is restored from before the move would otherwise have lost the only copy.

## A reconnect

The question to the other shards found only one thing: a release that an undeclared restore had undone. Each shard now records the devices that it has
taken from another, and the nodes' poll reads those. A node reads them once more when its database's epoch changes, since only that can be a restore.
A node's poll still grows with the shards, by two small statements each twice a second.

## Measurements

Each row is one run of `testing/reproducers/wicklow_region_moves.py`, with an optimized debug build and PostgreSQL 15. Others kept the
32-core machine at a load average of about 80, so the times are upper bounds. Each of two regions has two real devices and one SQL writer.
The other devices exist only as rows. No storm ran.

| Moved key | Copy | Comparison | Pause | Longest wait of its SQL writer; of a device | The same for the other key |
|---|---|---|---|---|---|
| 19,000 rows, no standby | 1.2 s for both | | 29 ms | 0.04 s; 0.11 s | 0.03 s; 0.11 s |
| 1.5 million rows, 2,500 devices, a synchronous standby | 61 s | 51 s | 507 ms | 0.53 s; 1.20 s | 0.33 s; 0.55 s |
| 98,000 rows under Patroni, with a primary and a node of each shard killed | 9.9 s for both | | 46 ms | 0.64 s; 1.54 s | 0.66 s; 1.98 s |

The pause has no step that depends on the key's rows. It grows with the key's devices and their rejections and effects.

A batch of 250 records for `muster devices` took 3 to 15 ms in the database, with a median of 5 ms in 12 batches. At 333 connections a second that
is under 1% of a core. No storm was timed with and without it.

## Checking a move

| Option | Verdict |
|---|---|
| Merge both shards' histories, over a seed with all rows | Not built. Nothing in the WAL tells the mover's transactions from the application's. |
| Interleave the target's later transactions with the source's, by time | Not built. A position then maps to a range of states. Its lowest breaks `Progress`, and its highest breaks `Freshness` after a failover. |
| The source up to its fence, then the target | It would pass a write that the source accepts after the fence, which is the loss that the fence prevents. |
| All of the source, then the target from the switch | Chosen. It costs a third replay database. The source's later transactions concern other keys, unless the fence is broken. |

A push can hold the writes of several keys, so pushes are still checked in each shard's own history. A takeover changes `muster.write_streams` as a push
does. The history now has the routing tables, by which the checker tells the two apart.

The move of a small key takes 5 s, and a failover can take longer, so faults at fixed times would miss its steps. The mover therefore pauses in each step until just before that step's fault.
`key_move.toml` passed with four seeds, two on PostgreSQL 15 and two on 18, and all of each run's 31,000 to 33,000 results checked.

## Wrong guesses

- **A role's problems would show before the triggers exist.** The first read of the source came after them, and a policy or a key of the wrong type
  would have failed every write. Each trigger's condition is now tried first.
- **A test that cuts each attempt a little later ends.** The writers' changes grew faster than its limit. It now rations them.

## Not done

- The checker follows one move per run, on one machine. It holds the target's history in memory with every copied row, so it cannot check a key of 15 million.
- The target's nodes do not load the key's views before the switch, and its devices wait 3 to 4 s where SQL writers wait 0.3 s (`scale-0.4.0.md`).
- A key of 15 million rows has not been moved. At the rate above it takes about 20 minutes. Ranges run one after another, and could run side by side in one exported snapshot.
- A device reports no SDK version, so `muster devices` shows the protocol's.
- A new device's first write needs every shard. A directory by a hash of the device's id would reduce that to two.
