# A restart took a composed query back to an older result

**Found by** a model that read the code for full disks.

**Symptom.** On a full disk, a composed query showed the totals 120, 110, 50 and 40, and only 50 and 40 after a restart.

**Cause.** The query stored the keys of the rows beyond its `LIMIT` inside the checkpoint's transaction, and ignored a failure. SQLite had then rolled
back the whole transaction, so there was nothing left to commit, and the checkpoint was shown without being stored.

**Fix.** Those keys are stored with the other retained rows, whose failure fails the checkpoint and frees space.

**Cost.** None.

**Test.** `composed_result_reverts_on_full_disk.py`.
