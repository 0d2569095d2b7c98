# A device's own call before a rejection rejects its write

An independent test of 0.4.0, by a model, found it.

**How it showed.** of the calls A, B (a conflict) and A, the third is rejected, although only its own device has changed that row.

**Cause.** a function call records no version as seen, so the device's own first edit counts as somebody else's.

**Fix.** Each write with undeclared code [finds the versions that it has replaced](../replaced-rows.md). If it finds them all and they are seen, its own are too.

**Open.** In a table of over 512 kB, a row that one write updates twice, or whose key is computed, still counts as unchecked. So do the rows of a write with over 100 changes of one table.

**Test.** `own_call_before_rejection_rejects_write.py`
