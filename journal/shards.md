# Shards: who may advance a write stream

## Problem

Exactly-once rests on one row lock in one database. When a device's token moves to another shard, the new shard has never
heard of its streams. It would run a write again whose reply was lost, or reject it as `claims_changed` although the old
shard applied it (H5). Worse, it reports sequence 0, which the device reads as a database restore and answers by replaying
seven days of writes.

## Options

| Option | Verdict |
|---|---|
| The device drains its stream on the old shard first (the starting design) | Not built. The device would have to store each stream's shard, hold two connections, and push on the old shard with a token that no longer names it. A moved region needs a second mechanism, because there the streams must follow the rows. |
| The device names its last shard in `Hello` | Not built. It saves asking every shard, but pushes travel in the first flight, before the device can learn which shard it reached, and a restored device names an old one. |
| The new shard takes the device over from all others | Chosen. The protocol and the device are unchanged, and moving a key is the same operation for each of its devices. |

The price: a device's first connection needs every shard's database, nodes hold credentials for all shards, and each `Hello`
and each push in a sharded cluster reads one more row. A write that was queued before a change of shard and uses no changed claim
runs on the new shard, where its row may be missing; it is then rejected and reported, where draining would have applied it.
None of these costs has been measured.

## What the first sketches got wrong

- **Release, then acquire, without ballots.** Two shards that take a device at once each release the other and then both
  acquire. A ballot that every step compares fixes it; the clock only picks a likely winner. The test pushes one stream to two
  shards that keep taking it from each other.
- **Skipping the other shards for a store without writes.** It looked free. But a device that connects to A and then to B before its
  first write is then owned by both, and returns to A with a stream that A has never seen.
- **A shard map copied to every shard.** Copies can disagree during a move. Each shard now lists only its own keys, nodes read all
  the lists, and the authority is the check inside `acquire_device`, not a node's cache.
- **Fencing by checking the key's row in each push.** Every push of a region would share one row lock. The fence instead
  clears each device's own row, and an advisory lock orders it against acquisitions.
- **A fence that is lifted within one poll** left sessions open whose pushes failed for ever. A failed push now checks
  ownership and closes the connection.
