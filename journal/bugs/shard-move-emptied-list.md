# A shard move emptied a list

**Found by** the independent test of the operator's tools, by a model. The list was `current`, complete and empty.

**Cause.** Nodes learned of a fence by polling, which is not ordered with the deletion of the key's rows in the change
stream.

**Fix.** The fence is a message in the stream, and a node closes the key's sessions before its views get the next event.
Reading the keys again at that point would not do: the key may have moved away and back. A reset of the stream can skip
a fence, so it closes every session of a sharded node.

**Cost.** With shards, devices reconnect after a reset of the stream.

**Test.** `shard_move_empties_list.py`, and `move_during_a_pause_of_the_old_node_does_not_empty_a_list`.
