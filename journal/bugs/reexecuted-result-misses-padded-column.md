# Open: a re-executed result misses an update of a `char(n)` column

**Found by** an independent test, by a model.

**How it showed.** The old value stays, marked as predicted, until the verdict. So does that of an array of an enum.

**Cause.** The plan lists no origin for columns of those types, and adding one changes its id.

**Fix.** None was tried.

**Test.** `reexecuted_result_misses_padded_column.py` is expected to fail.
