# A restored or copied shard accepted plain SQL writes of another shard's key

**Found by** the model that made its nodes fence the key.

**How it showed.** A program that still wrote to that shard succeeded, and nobody read the row.

**Cause.** The triggers and constraints that refuse a moved key's rows are newer than the backup, and a node's role cannot create any.

**Fix.** `muster restore`, and an assignment or a move to a copy, add one trigger per table. It reads the refused keys from the `muster` schema: those that no
node has checked since the restore, and `muster.outdated_keys`, which a node's check and `muster.separate_copy` fill. A trigger per key, as in a move,
would need to know the key beforehand. Refusing only after the node's check would have left the writes that come before it, or while the other shard is down.

The first version listed the unchecked keys in a view, which kept `pg_restore --clean` of an earlier dump from dropping `muster.shard_keys`.
`dump_of_last_release_blocks_deployment.py` showed that.

**Limits.** A `DELETE` of outdated rows is allowed, because nothing else removes them. Without `shards.toml` nothing says which rows have a key. A copy that 0.4.0 has
separated gets the triggers at its next assignment or move; until then, nodes only fence the original's keys there.

**Cost.** A restored shard refuses SQL writes until a node of it runs and every other shard has answered. Its tables have a row trigger until the next
deployment, and a copy's until `muster.outdated_keys` is empty. On a busy machine, an insert of 20,000 rows took 0.08 s without it, 0.45 s with
no refused key, 0.94 s with two, and 2.1 s with 102 (medians of three).

**Tests.** `restored_shard_accepts_sql_of_moved_key.py` and `outdated_key_cases.py`.
