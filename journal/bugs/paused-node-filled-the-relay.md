# A paused node filled the memory of the relaying node

Found by the independent test of overload, by a model.

**How it showed.** With one node paused, an update of 3,000 rows of 1 MB took 3.1 GB on the other.

**Cause.** The relay's queue held 4,096 chunks, and a chunk held a whole row of any size. The replication client's queue
held 1,024 rows in the same way.

**Fix.** A row is split over chunks of 16 to 32 kB. A subscriber starts under the lock that covers all chunks of a row,
so it never starts within one. The replication client reads two messages ahead.

**Cost.** A node that falls 64 MB behind the relay now reads its own slot, even if that was only a few rows.

**Test.** `paused_node_fills_relay_memory.py`.
