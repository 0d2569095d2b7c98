# `after restore: apply` missed writes from before a migration

An independent test, by a model, found it. A confirmed write was `superseded`, although the annotation was deployed before its replay.

**Cause.** A wider column gives the same SQL another id, and the annotation was stored by id.

**Fix.** It is stored for each mutation with that name and SQL.

**Cost.** None.

**Tests.** `annotation_misses_writes_before_migration.py`.
