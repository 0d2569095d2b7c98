# A list that did not fit on a full disk kept every list stale

**Found by** the independent test of the clients, by a model.

**Symptom.** After one list grew by 4.8 MB, the device reconnected without end and downloaded it each time. It had no error.

**Cause.** A checkpoint that did not fit ended the connection, and the next one had the same list.

**Fix.** If its verdicts are stored, only the changed lists subscribe again. The one with the largest change waits up to
20 s first, unless an eviction has just shrunk the store. It has the status `error` once nothing can give way.

**Failed attempt.** Waiting only when no space was freed left 16 connections in 35 s. Emptying a WAL and lending the
reserve free the same space again and again.

**Cost.** Such a list can take 20 s to notice that the disk has space.

**Test.** `oversized_list_on_full_disk_stalls_other_lists.py`.
