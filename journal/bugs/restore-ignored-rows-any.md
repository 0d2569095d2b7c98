# A restore from before the upgrade ignored `-- rows: any`

Found by the independent test of the operator's tools, by a model.

**How it showed.** After `muster restore` on a backup of 5416902, confirmed and pending writes of a mutation with that
line were rejected as `no_row`.

**Cause.** The fix in `upgrade-ignored-rows-any.md` gave the annotations only to the migration of `muster deploy`. A
restore, a shard assignment or a node migrated without them, and assumed that there were none.

**Fix.** Without a catalog, such a statement is undecided: a write that finds no row waits, and asks for `muster
deploy`, which decides it. Applying it would bring back the vanished edit.

**Cost.** Those writes, and their device's later ones, wait for that deployment.

**Tests.** `restore_before_upgrade_ignores_rows_any.py`. As first written, it expected the writes to apply without a
deployment, but the backup does not record the annotation.
