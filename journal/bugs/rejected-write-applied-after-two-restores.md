# A rejected write was applied if both the database and the device were restored

**Found by** the review of the manual's caveats, by a model.

**Cause.** Each of the two records of the rejection is lost.

**Fix.** Nodes are a third. Each takes the rejections from the change stream, and keeps the hashes of the last 100,000 in
its `data_directory`. Once it knows of a restore, it rejects a pushed write with such a hash as `superseded`. A replay is
exempt, because a second restore can remove its conflict.

**Tried.** I first called it impossible, and had overlooked the nodes' disks.

**Open.** With an empty node as well, all three equal those of a history in which the write was never pushed, and there it
must be applied. Nodes do not exchange their hashes.

**Cost.** Up to 3.2 MB per node on disk, and a background fsync per batch of rejections. A rejection that its device had not
received before the restore also stays, although the write might succeed now.

**Tests.** `rejected_write_stays_rejected_if_the_database_and_the_device_are_restored`.
`rejected_write_stays_rejected_if_the_nodes_have_lost_their_disks_too` is expected to fail.

**Since then.** The node [keeps every rejection](../node-records.md), and the case without any record is a condition of the guarantees.

The opposite also happened: a write stayed reported as `no_row` although a second restore had brought it back. I suspected the device's conditions for a withdrawal, and the
mutation's two statements. A table of six cases showed the cause in one: the session outlasted the restore, no list changed, and the database had no rejection of the device, so the
node sent no checkpoint. Each new epoch now gets one. By reading, the device also had two narrow gaps, a staged rejection of the earlier epoch and a checkpoint behind the epoch of its
pushes; both are closed without a test of their own. `second_restore_under_running_device.py` fails on 0.3.0.
