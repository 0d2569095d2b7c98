# An interrupted `muster shards assign` left streams on the old shard

**Found by** the new test of killed commands.

**Cause.** Releasing a device cleared its key, so the repeated command no longer listed it. The device then needed the
old shard once more.

**Fix.** The shard keeps the device's last key, and the command lists those that no shard has acquired for another.

**Cost.** One column per device, and one query per pair of shards in an assignment.

**Test.** `killed_fence_and_assign_lose_and_repeat_nothing`.
