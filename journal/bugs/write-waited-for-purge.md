# A write of a moved row waited for `purge`

An independent test, by a model, found it. A device that had changed to another key of the old shard was blocked.

**Cause.** The final refusal was marked as a wait.

**Fix.** Once the move is finished, the write is rejected.

**Cost.** None.

**Tests.** `pending_write_waits_for_purge_after_key_change.py`.
