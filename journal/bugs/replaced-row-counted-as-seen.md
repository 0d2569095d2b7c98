# A row that was replaced during a lock wait counted as seen

Found by an independent test, by a model. The office deleted and inserted a row in one transaction while a write waited for it. The edit after a rejection then overwrote that row. No release has this.

**Cause.** The lock of the target ended on the deleted row and found none. The statement took a new snapshot and updated the new row, which nothing had classified.

**Fix.** If a target is missing, the statistics say whether the write has changed more rows than it locked. A write in doubt is then traced, and any other leaves its table unchecked.

**Test.** `replaced_row_overwrite_cases.py`
