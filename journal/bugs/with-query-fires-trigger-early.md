# The AFTER trigger of a WITH query ran before the rest of its statement

Found by reading. A trigger that counts an order's lines stored 0, where psql stores 1.

## Cause

A WITH query that changes rows runs as a statement of its own.

## Fix

`muster check` reads the triggers from `pg_trigger`. It refuses any statement after a WITH query that can fire an AFTER trigger that is not deferred, also through a cascade
or on a partition. An `UPDATE OF` trigger counts only if the query names one of its columns. Running the statement as written was not built: [the options](../with-clauses.md).

The cost is the refusal of a statement whose trigger only writes a log. As separate statements, it does what it did before.

## Open

A trigger that is created after the deployment runs early, until the next deployment refuses the statement.

Tests: `with_query_fires_trigger_early.py`, `statement_is_refused_after_a_with_query_that_can_fire_an_after_trigger`, and `with_query_fires_later_trigger_early.py`, which is expected to fail.
