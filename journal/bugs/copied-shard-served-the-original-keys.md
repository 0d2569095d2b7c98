# A copied shard served the original's keys

An independent test, by a model, found it. A confirmed write landed on the copy.

**Cause.** The SQL for a new id kept `muster.shard_keys`, and nodes accepted equal generations.

**Fix.** That SQL deletes the keys. Of two shards with one generation, only the earlier in `shard_database_urls` serves the key.

**Cost.** A new shard's URL must be appended.

**Tests.** `cloned_shard_serves_keys_of_original.py`.
