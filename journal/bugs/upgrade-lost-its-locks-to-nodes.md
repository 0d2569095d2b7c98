# A slow upgrade lost its locks to running nodes

**Found by** both tests of `rolling_upgrade.rs`, at a load of 185 on 32 cores. `muster deploy` failed with a lock timeout in all 12 attempts.

**Cause.** The migrations locked one table after another. If that took longer than the nodes' poll interval, a poll got a later table and waited for an earlier one.

**Fix.** The upgrade first takes all locks that its migrations need on existing relations. The first version missed `muster.tables`, whose trigger is created
by dynamic SQL, and still needed 6 attempts more in the test. With it there was no retry.

**Cost.** It holds some of them a little longer.

**Test.** `slow_upgrade_loses_locks_to_nodes.py`.
