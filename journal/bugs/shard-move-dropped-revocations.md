# A move to a new shard dropped the revocations

**Found by** the independent test of the operator's tools, by a model. A revoked subject read and wrote on the new
shard.

**Cause.** `assign` copied streams and database ids, but no revocations.

**Fix.** It copies those of every shard before it lists the key. A node can still poll the key before the revocations,
so a sharded node also asks the database at each connection.

**Cost.** One more statement per connection. A revocation that was undone on only some shards returns with the next
assignment.

**Test.** `shard_move_drops_revocation.py`.
