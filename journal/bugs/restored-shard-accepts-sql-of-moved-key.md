# Open: a restored or copied shard accepts plain SQL writes of another shard's key

**Found by** the model that made its nodes fence the key.

**How it shows.** A program that still writes to that shard succeeds, and nobody reads the row.

**Cause.** The triggers and constraints that refuse a moved key's rows are newer than the backup.

**Not attempted.** Until a node has asked the other shards, the database equals one whose key never moved. Afterwards the node knows, but its role cannot create a
trigger. `muster shards assign` could, but the same call ends a move by hand, after which the operator deletes or repairs the old rows in plain SQL.

**Test.** `restored_shard_accepts_sql_of_moved_key.py` is expected to fail.
