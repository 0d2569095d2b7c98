# A reopened count drops and regains an edited row

Found by the independent test of the client fixes, by a model.

**How it showed.** With a blocked edit of a reassigned row, a count without `-- keys:` went 3, 2, 3 when it was opened
again.

**Cause.** By reading, `identify_root` proves that a row is no member only with lists of the count's own position.

**Fix.** None was tried. A row that the store retains under its real key could count as no member until the membership
changes.

**Cost.** None.

**Tests.** `reopened_count_drops_and_regains_edited_row.py` is expected to fail.
