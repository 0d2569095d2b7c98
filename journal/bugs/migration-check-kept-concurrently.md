# The migration check refused `DETACH PARTITION CONCURRENTLY`

An independent test, by a model, found it. A valid migration failed the check.

**Cause.** The word was removed only after `INDEX`.

**Fix.** It is also removed there and after `REINDEX TABLE`, and `VACUUM` is skipped.

**Cost.** None.

**Tests.** `migration_check_keeps_concurrently.py`, `migration_check_cases.py`.
