# `--keep-old` does not resume a re-executed query

**Found by** an independent test of the fixes, by a model.

**How it showed.** A re-executed query of 0.4.0 that the check refuses still fails after `--keep-old=NAME`, although the deployment offers that option.

**Cause.** `Renewals::create` ignores `Decision::Resume`, and `renew_executable` revokes the statement.

**Open.** Not attempted. Without the revocation, a query of 0.4.0 can leak, which is worse. A fix must record the dependencies of a statement that the
access check refuses, and keep that decision in later deployments.

**Test.** `keep_old_does_not_resume_reexecuted_query.py` is expected to fail.
