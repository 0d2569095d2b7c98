# Web and Kotlin rows kept a column's old name

**Found by** the independent test of the clients.

**Symptom.** After an update renamed a column, `current` rows had the old name until their values changed.

**Cause.** `compute_diff` compared only values, so it reported no change. The web SDK also reused a row's object if its
encoded values were equal.

**Fix.** If the columns differ, the diff removes and adds every row, and the web SDK compares the columns too. It costs
one conversion of the result per change of columns.

**Tests.** `web_rows_keep_old_columns_after_update.py`, `kotlin_rows_keep_old_columns_after_update.py`.
