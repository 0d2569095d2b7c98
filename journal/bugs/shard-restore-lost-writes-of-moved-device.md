# A shard's restore lost the writes of a device that had changed shard, or blocked it

**Found by** the independent test of the operator's tools, by a model.

**Cause.** A takeover copied the stream's sequence, and nothing said which shard had the effects.

**Fix.** A takeover records which shard decided each range. A shard that is behind its own range has lost those writes,
and they are rejected as `lost`. A declaration makes the other shards take the affected devices over again. A replay
whose receipt another shard has signed is rejected in the same way, and needs only that shard's declaration.

**Cost.** Such writes are reported with their arguments, and not applied again: the device's token no longer admits it
to the restored shard.

**Test.** `shard_restore_loses_writes_of_moved_device.py`, `shard_restore_blocks_device_that_changes_shard.py` and
`shard_restores.rs`.
