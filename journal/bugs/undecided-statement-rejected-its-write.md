# A statement with `-- rows: any` rejected its write before the upgrade's deployment

Found by a model that reviewed the fix in `restore-ignored-rows-any.md`.

**How it showed.** After a node had migrated a database of 5416902, a valid write was `no_row` if its statement compared a
version, or ran dynamically. So it was after the deployment, if that renamed the mutation.

**Cause.** Version guards were exempt from the wait, to keep a test that deploys nothing. Only the mutation's own function
knew that a statement was undecided. An annotation was looked up only by the mutation's name.

**Fix.** Every undecided statement waits, on both paths. A mutation with the same SQL stands in for a missing name.

**Cost.** A real conflict is reported only after the deployment. `unrecognized_guard_survives_upgrade.py` now requires that
wait, deploys, and expects the same rejections as before.

**Test.** `version_guard_ignores_rows_any_before_deployment.py`.
