# A restart added a row beyond the limit

**Found by** the independent test of the clients, by a model. 5416902 has it too.

**Symptom.** A job was closed and reopened, and only the first write was accepted. After a restart, a `LIMIT 3` list had four rows.

**Cause.** A restart first computes the result without the last write, in case a crash lost that write's retained rows. On a membership that is newer than the write, no such result was ever shown.

**Fix.** A checkpoint after the last write has stored the retained rows, so that step is skipped.

**Cost.** None expected: it removes work.

**Test.** `restart_exceeds_limit_after_undone_write.py`.
