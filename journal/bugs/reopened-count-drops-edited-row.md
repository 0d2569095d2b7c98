# A reopened count drops and regains an edited row

Found by the independent test of the client fixes, by a model.

**How it showed.** With a blocked edit of a reassigned row, a count without `-- keys:` went 3, 2, 3 when it was opened
again.

**Cause.** `identify_root` proved that a row is no member only with lists of the count's own position. Once the list was
ahead, the write's image made another entry stand for the row.

**Fix.** A former member that the result retains under its real key is no member until the membership gains an entry, or a
list proves otherwise.

**Cost.** None.

**Tests.** `reopened_count_drops_and_regains_edited_row.py`.
