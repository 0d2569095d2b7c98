# The migration check held its locks too long

An independent test, by a model, found it. A table was blocked for 36 s.

**Cause.** The limit applied to each statement, and PostgreSQL compiled one query per mutation.

**Fix.** JIT is off, and one deadline closes the connection.

**Cost.** None.

**Tests.** `migration_check_holds_locks_too_long.py`.
