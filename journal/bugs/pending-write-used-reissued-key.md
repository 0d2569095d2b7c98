# A write still changed another customer's row through a reissued key

**Found by** the independent review of the fixes for restores, by a model. It took a second connection, a push before
`muster restore`, or a key that a function computes.

**Cause.** The node inferred what a device had seen from its `Hello`, which the first checkpoint after the restore
changes. It checked only after a declaration, and only the columns whose default names a sequence.

**Fix.** The device stores with each write the position that it showed. The database recognizes a restore by itself: a
later epoch begins before that position, or a dump was loaded. An epoch's number is now its time, so a lost epoch can be
placed. A key counts as generated if the code that assigns it reads a sequence or a table. A replayed key is valid only
for writes of the epoch that first issued it, because two restores can lose two rows with one key.

For a device of 5416902, the node stores the epoch of `Hello` in `muster.backlog_epochs` before the first checkpoint.

**Tried.** That device sends no position within its epoch. Until the declaration, a physical restore and a crash that lost
nothing therefore look the same, and rejecting in both would reject valid writes after each failover. A node's
[own record of what it has served](old-disk-wins-election.md) tells them apart
(`released_device_uses_reissued_key_before_declaration.py`). A recovery that no such node has checked now counts as a
restore (`released_device_uses_reissued_key_on_empty_node.py` and `crash_hides_restore_from_empty_node.py`). That trades a silent
wrong write for [a reported rejection](clean-restart-rejects-pending-write.md).

**Cost.** Two columns per stored write.

**Test.** `released_device_uses_reissued_key_after_reconnect.py`,
`two_restores_that_lose_two_rows_with_one_key_do_not_merge_their_writes`,
`reconnect_skips_check_of_reissued_key.py`, `undeclared_restore_skips_check_of_reissued_key.py` and
`replay_with_key_from_function_changes_another_row.py`.
