# A copied shard with another URL served the keys of its original

**Found by** an independent test, by a model.

**How it showed.** A write was confirmed on the copy, if its node's `database_url` was another text than its entry of `shard_database_urls`.

**Cause.** The node found its own index by comparing those texts, and took 0 without a match.

**Fix.** It also finds the entry by the database's id. While it has none, every other shard counts as earlier.

**Test.** `copied_shard_with_own_url_serves_keys_of_original.py`.
