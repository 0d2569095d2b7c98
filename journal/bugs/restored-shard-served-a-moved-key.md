# A restored shard served a moved key

An independent test, by a model, found it. While the new shard was down, a device got an empty `current` list.

**Cause.** A shard that could not be polled counted as one without the key.

**Fix.** After a declared restore, a key is served once a node has asked every shard. The answer is stored, and an outdated key is fenced.

**Cost.** A restored shard serves nobody until all others have answered once.

**Tests.** `restored_source_serves_moved_key.py`.
