# Recording a write's effect read its table and the catalogs

**Found by** the independent review of the fixes for restores, by a model. An ordinary insert scanned a table with a
composite key, and waited for a lock on an unrelated partition. 5416902 did neither.

**Cause.** To prove that its keys were consecutive, each insert counted them in its table. Each write also searched the
catalogs, a call read all of `pg_class` twice, and each expired its device's effects.

**Fix.** An insert returns its primary keys. For each sequence, the effect has only the next value before the write and
`currval` after it, and the replay finds out whether those were consecutive. That also covers a sequence that tables
share, and any increment. The search of the catalogs is part of the mutation's cached state.

**Tried.** Reusing `muster.list_reachable_code` made a call wait for the partition again, because `pg_get_expr` locks
its table.

**Cost.** Beyond an update by key, an insert, an upsert and a call took 195, 303 and 2,001 scans and rows of those
catalogs, with 500 tables. The test now allows 12. Each such write still inserts one row of `muster.write_effects`, and
a call that can reach `EXECUTE` still reads `pg_class`.

**Test.** `insert_scans_table_with_composite_key.py`, `insert_waits_for_unrelated_partition.py` and
`recorded_effect_multiplies_cost_of_writes.py`.
