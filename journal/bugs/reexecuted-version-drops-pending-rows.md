# A pending row vanished when its query became re-executed

**Found by** an independent test, by a model.

**How it showed.** A job that was created offline left the list until its verdict.

**Cause.** The device changed to the new version at once, and a re-executed result shows no pending insert.

**Fix.** The earlier version is held while a pending write concerns one of its tables.

**Cost.** The query is `stale` until those verdicts.

**Test.** `reexecuted_version_drops_pending_rows.py`.
