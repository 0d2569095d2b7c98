# A node that started after a restore served revoked subjects

**Found by** the review of the manual's caveats, by a model.

**Cause.** Only a node's memory had the revocations that the restore had lost.

**Fix.** A node keeps them in its `data_directory`. It tells a lost revocation from an undone one by the clock marks,
and a stale file could then have enforced an undone one for ever. So each revocation now commits with a later mark.

A node that remembers a lost revocation puts it into `muster.lost_revocations`, from which the nodes with an empty or old
disk enforce it until the declaration.

**Tried.** It stays open while no such node has connected, because nothing else has the revocation. A physical restore looks like a crash recovery from inside the
database, so such a node would have to wait for an operator after every crash.

**Cost.** One synced file per change of the revocations.

**Test.** `restore_readmits_revoked_subject.py`, and
`revocation_that_was_undone_while_the_node_was_down_is_not_enforced_from_its_disk` and
`node_with_an_empty_disk_learns_a_lost_revocation_from_another_node`. The open case is
`node_with_an_empty_disk_refuses_a_revocation_that_a_restore_has_lost`.
