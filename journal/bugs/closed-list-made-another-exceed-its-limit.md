# A closed list made another exceed its limit

**Found by** the independent test of the clients, by a model. 5416902 has it too.

**Symptom.** After another list of the table was closed, the first edit that moved a row beyond a `LIMIT` left it shown until the verdict.

**Cause.** The write loads the closed list as evidence. The window took that for a checkpoint, and held the row as if another writer had pushed it out.

**Fix.** A step with a new write, no rollback and no advance of the query's own membership counts as a write.

**Cost.** None.

**Test.** `closed_list_makes_list_exceed_limit.py`.
