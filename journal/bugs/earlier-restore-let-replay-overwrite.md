# An earlier restore's records let a replay overwrite a newer write

**Found by** the independent test of the operator's tools, by a model.

**Cause.** A hash in `replayed_rows` counted as the backup's value, whichever backup that was.

**Fix.** Each record has its time, and says nothing about a write that is later.

**Cost.** One column per record of a replayed row.

**Test.** `earlier_restore_lets_replay_overwrite.py`.
