# A replaced view failed an installed application for good

**Found by** an independent test, by a model.

**How it showed.** The error `run muster deploy` stayed after that deployment.

**Cause.** A deployment renewed the statements of the newest catalog only.

**Fix.** It compiles each served version again whose facts have changed, with that version's columns. If the plan differs, nodes serve it as
an adapted one. A refused version fails with the reason.

**Cost.** A deployment checks the facts of each kept re-executed query.

**Test.** `replaced_view_fails_installed_application.py`, and three cases of `reexecution_schema_cases.py`.
