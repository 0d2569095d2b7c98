# An update of a list of keys was not shown

**Found by** an independent test, by a model.

**How it showed.** The manual's own `-- rows: all` statement changed no shown row offline, unless a list had the column of its guard. Nor did one that names its row by a unique key.

**Cause.** A device had to prove the statement's whole condition, as for one that may skip rows.

**Fix.** If each named row is changed or the write is rejected, the device's form keeps only the conditions of the key. It reads `IN (SELECT unnest(...))` as `= ANY`. No id changes, and the form arrives with the next deployment.

**Test.** `named_rows_are_shown_cases.py`.
