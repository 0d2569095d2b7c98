# A virtual key column was not fenced

An independent test, by a model, found it. On PostgreSQL 18 the old shard committed a row after the switch, and `purge` deleted it.

**Cause.** A virtual generated column is NULL in a trigger's `OLD` and `NEW`.

**Fix.** The trigger evaluates the column's expression. A new expression repeats the comparison.

**Cost.** None measured.

**Tests.** `key_move_does_not_fence_virtual_key_column.py`.
