# An edited row left a list with `LIMIT :count`

**Found by** the independent test of offline use, by a model.

**Symptom.** Another writer pushed a row with a pending edit beyond the limit, and then back. It left and returned, while `LIMIT 5` kept it.

**Cause.** Such a query is composed. Its part has a larger limit, and the composition cut the page without the rule of a list's window.

**Fix.** A pending row that a checkpoint moves out of a query's own page stays while it is pending, until a write moves it. The result awaits confirmation.

**Open.** The composition stores nothing, so a restart drops such a row. `page_keeps_written_row_after_restart.py` is expected to fail.

**Cost.** None was measured. **Test.** `composed_drops_written_row.py`.
