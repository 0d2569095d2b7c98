# An edited row left a list with `LIMIT :count`

**Found by** the independent test of offline use, by a model.

**Symptom.** Another writer pushed a row with a pending edit beyond the limit, and then back. It left and returned, while `LIMIT 5` kept it.

**Cause.** Such a query is composed. Its part has a larger limit, and the composition cut the page without the rule of a list's window.

**Fix.** A pending row that a checkpoint moves out of a query's own page stays while it is pending, until a write moves it. The result awaits confirmation.
The keys of those rows are stored with the retained rows, so a restart keeps them.

**Cost.** None was measured. **Tests.** `composed_drops_written_row.py` and `page_keeps_written_row_after_restart.py`.
