# Removal gave partitions the replica identity of their table

Found by the independent test of operations, by a model.

**How it showed.** A partition that had `REPLICA IDENTITY FULL` for another publication had the default after `muster
uninstall`.

**Cause.** Only the identity of the partitioned table was recorded.

**Fix.** The first deployment records that of each partition. An earlier release has already overwritten them, so its
tables keep the old rule.

**Cost.** None.

**Tests.** `uninstall_changes_partition_identity.py`.
