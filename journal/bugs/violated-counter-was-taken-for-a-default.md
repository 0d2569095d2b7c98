# A counter that a trigger had raised was taken for a failing default

Found by an independent test, by a model. A transaction that creates a crew and overfills it waited for ever. So did an insert whose trigger counts it in its parent in the same table.

## Cause

A violation on a column that an insert does not assign was blamed on the default unless trivial arguments made the write succeed.

## Fix

The constraint is evaluated on the defaults. If they satisfy it, the application's code has computed the values, and the write is rejected.

Tests: `transaction_with_violated_counter_waits.py`, `counter_in_same_table_waits.py`.
