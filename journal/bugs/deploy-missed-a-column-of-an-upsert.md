# A deployment missed a column that left `DO UPDATE SET`

Found by the independent test of the operator's tools, by a model.

**How it showed.** `--retire-old=NAME` retired nothing, and the old version went on overwriting the column.

**Cause.** The inserted and the updated columns were one set, so the insert hid the change.

**Fix.** Updated columns also count by themselves.

**Cost.** None.

**Tests.** `deploy_misses_column_removed_from_upsert.py`.
