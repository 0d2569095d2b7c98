# A restored shard served a moved key, or repeated a write of another shard

**Found by** the review of the manual's caveats, by a model. The repetition was found by reading, while fixing it.

**Cause.** The restore brought back the shard's key and its ownership of devices.

**Fix.** Each assignment has a generation, and only the highest is served. At each connection a node also asks the
reachable shards for a later ballot.

**Cost.** One statement per other shard and connection. A node waits for its first attempt to read each shard.

**Test.** `shard_restores.rs`.
