# Reading a large set could miss a row

**Found by** the independent test of the clients.

**Symptom.** `get_row` found no row for `'P5'` under a `char(8)` key, or for `5` under a `numeric(10,2)` one. After another
tab took over, pages of different results had the same `revision`, so a reader skipped a row.

**Cause.** Keys were compared by their bytes. Each load of a set counted its revisions from 0.

**Fix.** The key is padded, and compared by SQL equality. Revisions come from one counter per device, which is never
below the wall clock in microseconds.

**Cost.** `get_row` decodes the keys that it compares. No time was measured.

**Tests.** `get_row_misses_equal_key.py`, `web_takeover_repeats_set_revision.py`.
