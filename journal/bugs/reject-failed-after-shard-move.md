# `muster reject` failed after a shard move

**Found by** the independent test of the operator's tools, by a model.

**Cause.** The record of an offline device's waiting write stayed on the shard that no longer owned the device.

**Fix.** The takeover moves it.

**Cost.** None expected: a takeover carries at most one more row per stream.

**Test.** `reject_fails_after_shard_move.py`.
