# A replay was applied on a version that it had never had before it

**Symptom.** [An outside check](../outside-check-0.4.0.md) saw one replay applied on top of a later one in 67 restores. Its script is lost, so
each condition of `muster.find_version_basis` was read for a way to be true of a newer version. Five were, and each silently overwrote a row.

| Cause | Fix |
|---|---|
| A replay records the running xids between its own and a new one as its subtransactions, and they were told from those of other transactions by the commit time. Two transactions can commit in one microsecond. | The record lists the other running transactions. An equal time proves nothing if one of them has it too. |
| A write's time was read before its statements. A call or a statement without a key takes no advisory lock, so it could begin first and get the row last. | The time is read after the last statement, while the rows are locked. |
| A receipt of a node of 0.3.0 has no epoch, and every earlier replay then counted as seen, even one from another history. | Without the epoch, no other device's replay is older. Without a time, only the first backup is. |
| A device's own replay was older than its later writes, even if it rested on another device's replay that their history lacked. | Each record has a basis: the earliest replay of another device on which it rests. |
| After the restore of a backup that was too old, a second restore took a later one. Its versions counted as older than the writes between the restores. | A node's record has the points at which the last four restores branched, and it gives them to the next database. |

**Which one the check saw** cannot be proven. The first three give its outcome. The first fits best: the check had concurrent replays, its
nodes were new, and six runs of the seed did not repeat it. With five sessions of `pgbench` at 30,000 commits a second, 195 of 10,000 commits
repeated another's time. In proportion that is one in 10,000 at 150 a second, and the check applied 4,679 writes. The device's release
plays no part in any cause, because a node writes the receipt and both SDKs return it unchanged.

**Excluded by reading.** Reissued xids: a record from a dump has another `xmin` and commit time. A load mark after a replay: it is taken from
objects that the dump creates. The second to which a shutdown checkpoint is rounded: commit times have replaced it.

**Wrong guess.** Two devices' writes in one transaction seemed to get their times in another order than their rows. They run in the order of their times.

**What remains.** A write that only read a row, just before another's commit, can be replayed after that write, as if it had first run a
moment later. If every node has lost its record, the fifth cause is one of the restores that nothing has witnessed.

**Tests.** `replay_order_cases.py` has a case for each, which failed before its fix. `restore_histories.py` has a device of 0.3.0 and three restores of one backup.

**With shards.** A node took an epoch that its database lacked for that of another shard, as long as it had never reached one of them. A pending
write from a lost epoch then skipped the rule. After a declared restore, such an epoch now counts as lost. `shard_fleet_cases.py` has the case.
