# A clean restart rejects a pending write

Found by the independent test of the restore fixes, by a model.

**How it showed.** A valid write was `superseded` without a restore. Release 5416902 applies it.

**Cause.** By reading: the first checkpoint erases the position at which the server started, so the last mark stands for
it. That is below the device's position, as after a restore of a stopped server's copy.

**Fix.** None was tried. The change that causes it stays, because without it such a restore silently changes another
customer's row. A last mark when a node stops would narrow it.

**Cost.** None.

**Tests.** `clean_restart_rejects_pending_write.py` is expected to fail.
