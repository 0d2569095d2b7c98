# A move fired `ENABLE ALWAYS` triggers

An independent test, by a model, found it. An outbox got an insertion and a deletion of a live row.

**Cause.** `session_replication_role` does not disable them.

**Fix.** `move` and `purge` refuse such a trigger or rule. Disabling it in each round would lock the table.

**Cost.** The operator changes its mode for the move.

**Tests.** `move_fires_always_enabled_trigger.py`.
