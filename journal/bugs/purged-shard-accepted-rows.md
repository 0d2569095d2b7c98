# A purged shard accepted the key's rows

An independent test, by a model, found it. It committed stock under a shared depot, and any row after a cancelled move back.

**Cause.** Only tables with a key column got a constraint, and `cancel` did not restore it.

**Fix.** Children of shared tables keep a trigger, and `cancel` restores what the move found.

**Cost.** That trigger stays, with one lookup of the parent per written row and purged key.

**Tests.** `purged_shard_accepts_rows_of_moved_key.py`, `cancelled_return_removes_purge_constraint.py`.
