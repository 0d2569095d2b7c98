# A restart on a full disk deleted the large sets

**Found by** the independent test of the clients, by a model.

**Symptom.** With 100 kB of pending writes on a full disk, an offline restart left a set of 12,000 rows `loading`.

**Cause.** The opening refills the reserve, and deleted the sets of closed queries for that. No query is open yet then.

**Fix.** Background work deletes rows only while a node is sending a large set. Otherwise the reserve stays short.

**Cost.** After such a restart, a later write has less of the reserve, and may then evict the same sets.

**Test.** `restart_on_full_disk_deletes_set.py`.
