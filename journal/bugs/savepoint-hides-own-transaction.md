# A trigger does not recognize the rows of its own transaction

Found by an independent test, by a model. A test of `xmin = pg_current_xact_id()::xid` rejects a transaction that commits in psql.

## Cause

Each write runs in a subtransaction, which has another id.

## State

Open. Not attempted. A write that commits alone could run without one, and record its rejection in a second transaction.

Tests: `savepoint_hides_own_transaction_from_trigger.py`, which is expected to fail.
