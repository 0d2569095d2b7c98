# The upgrade rejected writes despite `-- rows: any`

Found by the independent test of operations, by a model.

**How it showed.** Writes that devices pushed during `muster deploy` were rejected as `no_row`.

**Cause.** The migration made unrecognized guards require a row, and the annotation arrived only with the last
transaction.

**Fix.** The migration gets the catalog that is being deployed. Its annotation also counts for the earlier versions of a
mutation.

**Cost.** None.

**Tests.** `upgrade_rejects_writes_despite_rows_any.py`.
