# An unchanged mutation got another id

Found by the independent test of the operator's tools, by a model.

**How it showed.** The upgrade's `muster deploy --retire-old` retired a mutation whose SQL was unchanged, and rejected
its pending writes. After a restore, deploying its lost catalog again did not bring it back.

**Cause.** The fix that recognizes more unique keys changed such a statement's row count, which the id covered.

**Fix.** Without an annotation, the statement keeps its id, and only the catalog's id changes.

Some composed queries get new plans too, and a catalog lacks their SQL. So `--retire-old` retires one of an earlier release
only by its name (`upgrade_retires_unchanged_query.py`).

**What stays.** 5416902 gave such a statement one id with and without `-- rows: any`. The two now mean different things,
so only one can keep that id. If both did, removing the line would reject valid pending writes. The annotated one, whose
line had no effect in 5416902, gets the new id. It is not retired, but a database without its old catalog cannot serve
it.

**Cost.** None.

**Tests.** `upgrade_retires_unchanged_mutation.py` and `redeployed_catalog_lacks_released_mutation.py`.
`redeployed_catalog_lacks_annotated_mutation.py` is expected to fail.
