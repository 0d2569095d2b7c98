# The RETURNING of a WITH query read a later state

Found by an independent test, by a model. A stock count from 10 to 3 recorded the difference 0 in place of -7. A key that a trigger normalized made the rest of the statement skip its row, and a value that an AFTER trigger had changed was stored in place of the returned one.

## Cause

Each use of the query became a SELECT of the row by its key, which ran after the change and its triggers. The tables that RETURNING reads were not tested against the changed ones.

## Fix

The change stores its row in a setting through a real RETURNING, and the later statements read that. The analyses and the definition's id keep the SELECT by key. A subquery in RETURNING
that reads a changed table is refused, and so is a column of an update's FROM. [The options](../with-clauses.md) has the alternatives. Cost: the role needs SELECT on every column of that table.

Tests: `returning_reads_later_state.py`, and `generated_statement_cases.py`, which fails on 0.4.0.
