# A rename after `purge` failed the writes of other keys

Found by an independent test, by a model. Each write to a table that reaches its key through a shared table failed on the old shard. 0.4.0 had no guard there.

## Cause

The trigger that refuses the purged key's rows has the column names of that time.

## Fix

The guard does nothing once one of its names is gone, so that table then accepts the key's rows from SQL again, as in 0.4.0. A function with a standard body would follow the rename, but would block dropping or retyping the column. Cost: a subtransaction without an id for each row.

Tests: `rename_after_purge_fails_writes_of_other_keys.py`.
