# An unchanged mutation got another id

Found by the independent test of the operator's tools, by a model.

**How it showed.** The upgrade's `muster deploy --retire-old` retired a mutation whose SQL was unchanged, and rejected
its pending writes. After a restore, deploying its lost catalog again did not bring it back.

**Cause.** The fix that recognizes more unique keys changed such a statement's row count, which the id covered.

**Fix.** A deployment does not take a mutation of 5416902 for outdated if its SQL is unchanged, so it is not retired.

**Tried.** Keeping the id also let a new deployment stand in for a lost catalog. But one id then had two row counts, and the
last deployment won. The independent test of that fix, by a model, showed that creating or dropping a partial unique index
changed pending writes, and that a late `-- rows: any` had no effect. It was undone.

**Open.** A database without the old catalog cannot serve its writes until the program of 5416902 deploys it.

**Cost.** None expected: only the deployment compares the texts.

**Tests.** `upgrade_retires_unchanged_mutation.py`, `new_index_rejects_pending_write.py`,
`dropped_index_confirms_write_without_row.py` and `late_rows_any_misses_released_version.py`.
`redeployed_catalog_lacks_released_mutation.py` is expected to fail.
