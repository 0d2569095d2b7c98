# A deployment after a restore locked all tables together

An independent test, by a model, found it. One open report blocked the reads of another table, and failed the deployment.

**Cause.** The expired triggers were dropped in the deployment's transaction.

**Fix.** Each is dropped afterwards in its own, or left to the next deployment.

**Cost.** The script of `--print-sql` does not drop them.

**Tests.** `deploy_locks_all_tables_after_restore.py`.
