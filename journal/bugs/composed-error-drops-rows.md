# One evaluation error dropped all rows of a composed query

**Found by** the independent test of offline use, with a division by zero in one row.

**Cause.** The device dropped the rows on purpose, because the earlier ones could show a write that had been rejected since.

**Fix.** After an error, the device computes the result again with the failing values unknown, and gives it the status
`error`. Keeping the last rows instead would have hidden later writes, and would not have outlasted a restart.

**Cost.** While the error lasts, each input of the device computes the whole result twice.

The first fix missed a sum or a running sum that itself overflows its type. It is now unknown too.

**Tests.** `composed_error_drops_rows.py`, `overflowing_sum_drops_rows.py`.
