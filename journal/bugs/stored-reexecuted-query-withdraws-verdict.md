# A stored re-executed query withdrew a verdict

**Found by** an independent test of the fixes, by a model.

**How it showed.** Offline, opening a stored re-executed query turned `applied` back into `pending`.

**Cause.** [The wait for re-executed results](verdict-precedes-reexecuted-result.md) also counted a query that opened after the verdict.

**Fix.** The limit never falls below the last write that already counts as applied.

**Cost.** None.

**Test.** `stored_reexecuted_query_withdraws_verdict.py`.
