# A shard's restore reported writes that were present, and omitted some that were lost

**Found by** the independent review of the fixes for restores, by a model. The independent test of the operator's tools,
by a model, found the silent losses.

**Cause.** A range of writes stayed attributed to a shard that its rows had left, if 5416902 had moved them or if the
device's other key was fenced too. A range whose rows had moved could never be lost, even if they came back. A shard
that began as a copy had the id of its original.

**Fix.** An assignment clears the ranges that the source has, whoever owns the device, and records its generation. A
shard that serves the key under an earlier generation has lost them. `assign` refuses equal ids. A shard that is loading
a dump releases no device, which I found by reading and did not test.

**Cost.** A range from before a move by 5416902 has no known shard, so its loss is not reported, as in that release.

**Test.** `first_shard_move_reports_stored_write_as_lost.py`, for writes from before the split into shards,
`restore_of_former_shard_reports_present_write_as_lost.py`,
`shard_restore_after_return_of_key_loses_writes.py` and `cloned_shard_hides_lost_writes.py`.
