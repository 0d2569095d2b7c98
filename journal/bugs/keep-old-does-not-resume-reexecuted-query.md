# `--keep-old` does not resume a re-executed query

**Found by** an independent test of the fixes, by a model.

**How it showed.** A re-executed query of 0.4.0 that the check refuses still fails after `--keep-old=NAME`, although the deployment offers that option.

**Cause.** `Renewals::create` ignores `Decision::Resume`, and `renew_executable` revokes the statement.

**Fix.** That deployment compiles the version without the access check, and records its dependencies. Later deployments keep it while those hold. The decision
is not stored, so it does not cover a view or a function that changes afterwards.

**Test.** `keep_old_does_not_resume_reexecuted_query.py`.
