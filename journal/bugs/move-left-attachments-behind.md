# A move left the key's files on its former shard

**Found by** an independent test, by a model.

**How it showed.** `muster.read_attachment` was NULL on the new shard, and a restore of the former one lost the files.

**Cause.** Only nodes look in other shards.

**Fix.** A move copies each file of the source that a row of the target names, before the switch and again after it. Neither pass is
within the fence.

**Cost.** The move takes longer, and the source keeps its copies while any shard names them. A file that was uploaded during the move
is NULL for programs between the switch and the second pass. `fence` and `assign` copy none.

**Test.** `moved_attachment_cases.py` (its `check_move` was `moved_attachment_is_null_for_programs`), `restore_of_former_shard_loses_attachment.py`.
