# The upgrade asked whether to retire an unchanged insert

An independent test, by a model, found it. `--retire-old` would have rejected the pending writes of `INSERT ... SELECT unnest(...)`.

**Cause.** [It allows several rows since 0.5.0](insert-of-a-set-function-was-rejected.md), and any other row count counted as another predicate.

**Fix.** The same SQL with several rows in place of one takes no access away.

**Cost.** None.

**Test.** `upgrade_retires_unchanged_insert.py`.
