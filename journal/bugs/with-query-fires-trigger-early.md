# The AFTER trigger of a WITH query runs before the rest of its statement

Found by reading. A trigger that counts an order's lines stores 0, where psql stores 1. The manual states this difference.

## Cause

A WITH query that changes rows runs as a statement of its own.

## State

Open. A fix runs the statement as written, or refuses every WITH query on a table with an AFTER trigger. [The options](../with-clauses.md) has the price of each.

Tests: `with_query_fires_trigger_early.py`, which is expected to fail.
