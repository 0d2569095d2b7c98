# The migration check missed broken definitions

An independent test, by a model, found it. It passed a new column type, a renamed enum label and a lost conflict index. The table of
migrations added a deferrable arbiter, and a table that no node had recorded yet.

**Cause.** It compared facts and names, and never gave PostgreSQL the statements.

**Fix.** It prepares each fetch, explains each mutation, and casts each label of an enum argument.

**Cost.** The check takes longer under the migration's locks.

**Tests.** `migration_check_cases.py` and `migration_check_misses_*.py`.
