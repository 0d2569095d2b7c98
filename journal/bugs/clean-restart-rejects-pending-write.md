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

**Open.** After a crash, a recovery and another restart with no node in between, the write is still rejected. The second
start erases the end of the recovery. The tables, the control file and the device then equal those after a restore to the
last mark in which another writer got the key, where the write must be rejected.

**Cost.** One statement when a node connects to a new epoch. The open case no longer needs a checkpoint.

**Tests.** `clean_restart_rejects_pending_write.py`, `restart_hides_undeclared_restore.py` and
`cold_copy_skips_check_of_reissued_key.py`. `restart_after_crash_rejects_pending_write.py` is expected to fail.
