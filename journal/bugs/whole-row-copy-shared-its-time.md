# A copy of the whole row shared its time between devices

Found by the independent test of the core, by a model.

**How it showed.** A trigger inserted `new.*` into a table with a unique time, with `ON CONFLICT DO NOTHING`. Rows were missing.

**Cause.** The proof of leading writes looked only for the name of the time column.

**Fix.** Code with a whole row and `ON CONFLICT` or `MERGE` is not leading. Without those, an equal time raises an error,
and the write is repeated alone.

**Cost.** Such writes commit one at a time.

**Test.** `whole_row_copy_shares_time.py`.
