# Nodes served a database server that had won an election with an old disk

**Found by** a fault test, which lost a confirmed commit ([local clusters](../local-clusters.md)).

**Cause.** Patroni trusts the disk that it finds, and then rewinds the servers that have the commit. Nodes rebuilt their
views from it, so `current` lists lost confirmed rows, and new writes contested the later replays.

**Fix.** A node keeps its last released position and a released clock mark, in memory and in its `data_directory`. It
compares them with each new epoch before it pushes or releases anything, and records a loss in `muster.detected_restores`
for the other nodes. With standbys, they then answer no subscription and run no write until `muster restore`. A single
server has no election, so its other devices continue as before. The record also puts generated keys in doubt there.

**Tried.** A device as the witness: its receipt is signed, but a copy for testing has the same secret, so one tablet that
had written to a copy could stop the original. The position alone is not enough, because a second recovery ends beyond
it. Ending the change stream would have been simpler, but devices would not learn why they wait.

An independent test, by a model, found that my first version also stopped a shard whose restore was declared before its nodes
left the old cluster, and one to which a node returned from a copy. A server whose epoch is older than the node's is now no
restore, and a declaration in any later epoch counts (`declaration_before_cutover_holds_shard.py` and
`node_from_copy_holds_original_shard.py`).

**Open.** If every node has lost its disk too, the shard equals one that crashed at the time of the old disk, and must be
served. For the same reason an empty node serves until one that remembers connects.

The wait weakens the promise that other devices continue until a declaration, and no design keeps both promises. Take an operator who
restores a snapshot on one server, promotes it and rebuilds the standbys from it, and a cluster manager that does the same with an old
disk. The servers, nodes and devices are equal until someone runs `muster restore`. In the first history other devices should continue.
In the second, a `current` list would then lack a confirmed write without any restore, and a new write could supersede one. A device that
has seen nothing of the lost commits is no exception, because its list would lack them too. So Muster waits, which loses nothing
(`undeclared_restore_with_standbys_holds_other_devices.py`, which is expected to fail).

**Cost.** With standbys, a physical restore makes the whole shard wait for its declaration. Each node runs one more
statement per second, and writes under 200 bytes without an fsync up to 50 times a second. Neither was timed.

**Tests.** `old_primary_disk.rs`, which promotes a standby with an old disk by hand and runs no Patroni, and
`crash_hides_undeclared_restore.py`. `an_old_disk_is_not_served_if_every_node_has_lost_its_disk` is expected to fail.

**Since then.** A device that has seen the lost commits [is a witness too](../commit-proofs.md). For any other, [no design can tell](../node-records.md#what-no-design-closes).
