# A move to another shard turned off the check of generated keys

**Found by** the independent test of the core, by a model. A pending payment went to the row that had got its key after a restore.

**Cause.** The new shard ignored the old one's epochs, and has no marks for its sequences.

**Fix.** `muster shards assign` copies the epochs that a restore of the last 30 days has followed, their ranges of doubtful keys, and the
records of replayed keys. Doubting every moved key would have rejected the writes to the backup's rows too.

**Cost.** One JSON value per assignment after a restore, which grows with the replayed keys. An epoch that the backup lacks altogether has no
range, and is checked only against the new shard's marks.

**Test.** `shard_move_after_restore_uses_reissued_key.py`.
