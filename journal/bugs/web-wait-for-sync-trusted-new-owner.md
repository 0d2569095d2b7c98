# `waitForSync` resolved before a new worker had the queries of the tab

Found by an independent test of the clients, by a model.

**How it showed.** It resolved with a query that was `loading`.

**Cause.** It accepted an `isSynced` that the new owner had broadcast before it got this tab's subscriptions.

**Fix.** Only the status that comes with a response to this tab counts.

**Cost.** One more request for each wait.

**Test.** `web_wait_for_sync_ignores_queries_after_takeover.py`.
