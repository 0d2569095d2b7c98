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
