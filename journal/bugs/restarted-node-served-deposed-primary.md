# A restarted node served a deposed primary

**Found by** the independent test of the operator's tools, by a model. A `current` list lost a confirmed row.

**Cause.** A server whose epoch is older than the node's counted as the [original of a copy](old-disk-wins-election.md).

**Fix.** The node also saves its timeline, and refuses an older server with a lower one until a restore is declared there. Recording a loss
in the database would let one node that comes from a promoted copy stop the whole original shard.

**Cost.** Such a node needs an empty `data_directory`.

**Test.** `restarted_node_serves_deposed_primary.py`.
