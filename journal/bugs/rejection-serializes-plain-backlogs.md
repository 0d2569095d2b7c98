# One rejection serialized a plain backlog

An independent test of 0.4.0, by a model, found it.

**How it showed.** Backlogs of plain stock updates miss the 30 s if each has one rejection before them and one function call after them. 30
devices reconnect to two nodes with 500 writes each, which subtract from five shared stock rows. No table has a trigger, and no trial runs.
Without the rejections they take about 2 s.

**Cause.** `muster.describe_doubts` (crates/postgres/src/procedures/streams.sql) sets `may_precede_doubt`, so each write is traced in a
SERIALIZABLE transaction of its own, which holds the shared row. `muster.apply_push` takes that snapshot before its advisory locks, so a
push that has waited for another node's fails with 40001 and runs again.

**Fix.** Only a write that is in doubt is traced. The others record their versions in their shared transaction.

**Cost.** None.

**Test.** `rejection_serializes_plain_backlogs.py`
