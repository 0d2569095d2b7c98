# The migration check ran a file's reverse section

An independent test, by a model, found it. It passed a breaking migration of goose.

**Cause.** The section begins with a comment, which PostgreSQL ignores.

**Fix.** The file ends at the marker of goose, dbmate, sql-migrate or tern.

**Cost.** None.

**Tests.** `migration_check_runs_down_section.py`.
