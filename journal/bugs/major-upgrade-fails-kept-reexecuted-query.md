# A kept re-executed query failed for good after `pg_upgrade`

**Found by** an independent test, by a model.

**How it showed.** The error `run muster deploy` stayed after that deployment.

**Cause.** A deployment renewed the statements of the newest catalog only.

**Fix.** See [the replaced view](replaced-view-fails-installed-application.md).

**Cost.** The same.

**Test.** `major_upgrade_fails_kept_reexecuted_query.py`.
