# A dead former shard superseded a valid write

An independent test, by a model, found it. A pending write was rejected on a target that had once been restored.

**Cause.** Only a poll of the former shard could show that the write's epoch was not a lost one.

**Fix.** A move or an assignment stores the source's epochs on the target.

**Cost.** None.

**Tests.** `dead_former_shard_supersedes_pending_write.py`.
