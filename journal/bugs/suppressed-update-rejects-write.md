# A row that a trigger leaves unchanged rejects its write

Found by an independent test, by a model. Under `suppress_redundant_updates_trigger`, a save of two rows is rejected as `no_row` if one is unchanged.

## Cause

PostgreSQL's row count omits a row for which a BEFORE trigger returns NULL.

## State

Open. Not attempted. A trigger can also return NULL to refuse a stale version, so such a row cannot count as affected for every trigger.

Tests: `unchanged_row_rejects_transaction.py`, which is expected to fail.
