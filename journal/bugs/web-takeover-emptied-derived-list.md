# A change of the leading tab emptied a derived list

Found by the independent test of the clients, by a model.

**How it showed.** The list was `loading` with no rows until the new worker had scanned its parent.

**Cause.** The tab replaced its rows with the first answer to its new subscription.

**Fix.** For a result that a tab already shows, the worker finishes the scan before it answers anything.

**Rejected.** Showing the old rows meanwhile: they would lack new writes, and could be of an evicted store or of earlier
claims.

**Cost.** Other requests wait for the scan. After 30 s of it they continue, and the list is `loading`.

**Tests.** `web_takeover_empties_derived_list.py`.
