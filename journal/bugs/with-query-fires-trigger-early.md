# The AFTER trigger of a WITH query ran before the rest of its statement

Found by reading. A trigger that counts an order's lines stored 0, where psql stores 1.

## Cause

A WITH query that changes rows runs as a statement of its own.

## Fix

`muster check` first refused such a statement. That also refused a trigger that only writes a log, and missed one that is created after the deployment.

A mutation's state now says whether a WITH query can fire an AFTER trigger. The parts then run [combined as one statement](../with-clauses.md#combined-parts), so PostgreSQL orders the triggers. The refusal is gone.

Such a mutation is planned at each write. An application that relied on the earlier order needs separate statements.

Tests: `with_query_fires_trigger_early.py`, `with_query_fires_later_trigger_early.py`, `combined_statement_cases.py` and `generated_statement_cases.py`.
