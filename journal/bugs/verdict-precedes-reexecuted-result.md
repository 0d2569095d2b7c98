# A verdict preceded the re-executed result

**Found by** an independent test, by a model.

**How it showed.** `waitForVerdict` resolved with `applied` while the result lacked the inserted row.

**Cause.** The verdict was reported at the store's watermark, and a re-executed result has its own.

**Fix.** `applied` waits for each subscribed re-executed query that reads a written table and has no error.

**Cost.** Such a verdict waits for a run, and so for the budget.

**Test.** `verdict_precedes_reexecuted_result.py`.
