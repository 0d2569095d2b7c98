# A re-executed result missed a mutation's second statement

**Found by** an independent test, by a model.

**How it showed.** One statement changed a row by its key, and the next found it by a condition. Only the first showed.

**Cause.** A mutation that already wrote the row was not tested on it again.

**Fix.** It is, unless it has an image of that row.

**Test.** `reexecuted_result_misses_second_statement.py`.
