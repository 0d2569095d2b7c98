# A copied shard vouched for its original's history

An independent test, by a model, found it in three forms.

**How it showed.** After a restore of the original, a confirmed write was neither replayed nor reported, and a pending write overwrote
a later edit. With no fault, a move to the copy rejected every pending update as `superseded`.

**Cause.** The copy got a new id and kept all else. A takeover imported its sequences as if it had decided them, and both shards took
the original's epochs for the copy's.

**Fix.** `muster.separate_copy` applies [a rule for each table](../copied-shards.md), and refuses a table without one. Nodes and
`muster shards` repair a copy that an earlier release has separated.

**Cost.** One index lookup per shard in a takeover. Takeovers wait for that repair, once.

**Tests.** `copied_shard_hides_writes_lost_by_original.py`, `copied_shard_hides_lost_epoch_of_original.py`,
`move_to_copied_shard_supersedes_pending_writes.py` and `copied_shard_cases.py`.
