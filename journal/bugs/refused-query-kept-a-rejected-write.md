# A failed web query kept a rejected write after a takeover

**Found by** the independent test of the clients, by a model.

**Symptom.** A deployment added a parameter to an open query. After another tab took over, the list showed a rejected write as pending for ever.

**Cause.** The device kept a failed query that was open, but refused to open one. Since [the previous fix](web-refusal-had-the-wrong-status.md) the tab kept its last rows, which
nothing updated.

**Fix.** A query that the catalog refuses opens with the status `error` if the store has its rows (`keeps_stored_rows`). They follow the writes and verdicts.

**Cost.** In every SDK, `subscribe` no longer fails for such a query. Its result has the error.

**Tests.** `web_failed_query_keeps_rejected_write.py` and `a_query_that_a_catalog_refuses_opens_with_its_stored_rows_and_follows_the_verdicts`.
