# `get_row` missed the rows of a re-executed result

**Found by** an independent test, by a model.

**How it showed.** It answered `current` without a row.

**Cause.** It compared the key with the hash that identifies such a row.

**Fix.** It compares the primary key that the result has. Without exactly one, it is an error.

**Cost.** None.

**Test.** `get_row_misses_reexecuted_row.py`.
