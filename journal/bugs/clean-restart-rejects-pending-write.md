# A clean restart rejected a pending write

Found by the independent test of the restore fixes, by a model.

**How it showed.** A valid write was `superseded` without a restore. Release 5416902 applies it.

**Cause.** The first checkpoint erases the position at which the server started, so the last mark stood for it. That is
below the device's position, as after a restore of a stopped server's copy.

**Fix.** `muster.epochs` is unlogged, so an epoch that it still has saw no recovery and is complete, whether the nodes were
stopped or killed. A stopped server's copy lacks whole epochs instead. A node now marks an epoch before it serves it, so an
epoch without a mark is a lost one.

The same rule closed a silent case: a restored server that was restarted before a node connected had a start beyond the
device's position, and the write changed another customer's row.

**Tried.** A last mark when a node stops was the first idea. It does nothing for a killed node.

**Open.** After a crash the write is still rejected if no node has kept its disk, or if the server restarts again before one connects.
Take two histories in which the device has seen invoice 1, which plain SQL inserted after the last mark:

1. The server crashes, and recovers that commit.
2. A snapshot from the last mark is restored. Another writer inserts another invoice 1, with the same xid and WAL length and the same
   values in the columns that queries read. The server crashes, and recovers that commit.

The write must be applied in the first and rejected in the second. The device, the nodes' files, the marks and the control file are
equal in both. With empty nodes, nothing else remains, so no fix exists. A node with its disk could tell them apart by the commit's
time, if it saved that before every release and a slot retained that WAL, which the default temporary slots do not. That was not built.

After a single crash with a node that remembers, Muster accepts the end of the recovery as proof. Otherwise every failover would
reject such writes. So history 2 goes unnoticed there until its declaration, if its backup has the last mark that the node saw
(`crash_hides_restore_of_last_second.py`, which is expected to fail).

The commit's time would not close that case or the one with a restart. The checkpoint after each recovery recycles every earlier
segment before a node can connect, and a restored server has no slot that retains one. In history 1 that happens whenever a segment
ends between the commit and the crash, so a missing record proves nothing. The two histories then stay equal. Only a mark that commits
between each transaction and its release separates them. That doubles the commits before a result is confirmed, and stops all
results while the marks are locked or the disk is full.

**Cost.** One statement when a node connects to a new epoch. The open case no longer needs a checkpoint.

**Tests.** `clean_restart_rejects_pending_write.py`, `restart_hides_undeclared_restore.py` and
`cold_copy_skips_check_of_reissued_key.py`. `restart_after_crash_rejects_pending_write.py` and
`crash_with_empty_node_rejects_pending_write.py` are expected to fail.

**Since then.** [A commit's time](../commit-proofs.md) has closed these cases, and their scripts pass.
