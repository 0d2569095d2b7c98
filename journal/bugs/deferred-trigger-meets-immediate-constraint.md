# Inside a deferred trigger, other deferred constraints are checked at once

Found by an independent test, by a model. A deferred trigger that posts a debit and a credit is rejected after the first, although it commits in psql.

## Cause

`SET CONSTRAINTS ALL IMMEDIATE` fires the deferred triggers inside the write's savepoint, and also changes the mode for their statements.

## State

Open. Not attempted. Only a commit fires them in the deferred mode, and its error would have to become the verdict in a second transaction.

Tests: `deferred_trigger_meets_immediate_constraint.py`, which is expected to fail.
