# Replays were `superseded` in a backup from before the first node's start

**Found by** the independent test of the operator's tools, by a model.

**Cause.** Only nodes marked the clock, so nothing dated the backup's rows.

**Fix.** `muster deploy` marks it too. A backup of 5416902 from that interval still has no mark, which may be what
[an earlier lead](restored-old-backup-stopped-nodes.md) saw.

**Cost.** One statement per deployment.

**Test.** `backup_before_first_node_rejects_replayed_update.py`.
