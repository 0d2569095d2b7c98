# Parts of a statement were dropped, and their functions never ran

Found by an independent test, by a model. A job was closed and its charge was never recorded, because only the final SELECT read the WITH query with the call. By reading, the same held for a function in RETURNING, for a change behind an inner WITH, and for a final `SELECT 1 FROM query` as a guard.

## Cause

A final SELECT without parentheses or WHERE was dropped with everything that only it used, and RETURNING was cut off unread.

## Fix

A final SELECT is dropped only if it has names and numbers from queries that change rows. If it is a guard, those must need their rows. Any other is a statement, with every check. RETURNING is refused if it calls a
function that `pg_proc` shows as volatile or as the application's code. A WITH query is a plain change or only reads.

Tests: `final_select_drops_with_query.py`, `unrestricted_or_ambiguous_forms_are_refused`, and `generated_statement_cases.py`, which fails on 0.4.0.
