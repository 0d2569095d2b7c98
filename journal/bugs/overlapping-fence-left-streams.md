# A fence that overlapped `muster shards assign` left streams on the old shard

**Found by** a model, from a lead: overlapping runs of `muster shards fence` had given one false `lost`.

**Cause.** `assign` ignored a takeover that the target had refused because the key was fenced again. It reported success and
removed the key from the old shard. By reading, a device that then moves its own stream records the old shard as the origin
of its writes, whose restore reports them as `lost`. I reproduced the false success, and not the lead's run.

**Fix.** The command fails and asks to be repeated.

A second lead was no bug: after the declaration of a shard's restore, `muster reject` refuses a write until its device has
connected, because another shard may have run it. The error now says so.

**Cost.** None expected: only a failed takeover is repeated.

**Tests.** `fence_that_overlaps_an_assignment_causes_no_false_loss` and
`operator_rejects_a_waiting_replay_once_the_restored_shard_owns_its_device`.
