# A count with hashed keys rose when the write that lowered it was confirmed

**Found by** the independent test of clients, by a model. The fix of `count-ignores-own-write.md` had caused it.

**Symptom.** The count went 29, 44, 29.

**Cause.** Any entry with equal values stands for a written row, so the checkpoint deleted other entries than the hidden ones. The hidden ones
returned, and a second pending write retained the deleted ones.

**Fix.** Each row that has left the membership accounts for one deleted entry with its values, which is not retained.

**Cost.** None was measured. **Test.** `hashed_count_undoes_confirmed_write.py`.
