# The target's copy was writable

An independent test, by a model, found it. A data migration applied twice, and a device's confirmed edit of a copied row was overwritten.

**Cause.** Only the source had triggers and a schema version.

**Fix.** The target has both. Its trigger refuses the key's rows until the shard lists the key.

**Cost.** A trigger call for each row that is written on the target during a move.

**Tests.** `target_write_after_comparison_changes_moved_rows.py` and its `_variant.py`.
