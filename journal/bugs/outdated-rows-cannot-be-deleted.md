# Open: a delete trigger stops the deletion of outdated rows

An independent test, by a model, found it. It came with [the refusal of such rows' writes](restored-shard-accepts-sql-of-moved-key.md). Nothing is lost.

**Cause.** The guard allows a `DELETE`, and not the updates that it causes.

**Not built.** Allowing nested updates would admit those through a view's trigger. Allowing a transaction that has deleted such a row would admit a
misdirected writer's. The manual has the key deleted from `muster.outdated_keys` first, which `outdated_key_cases.py` tests.

**Test.** `outdated_rows_cannot_be_deleted.py` is expected to fail.
