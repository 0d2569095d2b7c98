# An insert with a set-returning function in its select list was rejected

Found by an independent test, by a model. Each write of `INSERT ... SELECT unnest(:ids), ...` with two elements was rejected as `many_rows`.

## Cause

A SELECT without FROM counted as one row.

## Fix

A call in the select list that `pg_proc` shows as returning a set makes the number of rows unknown, so the insert needs at least one. The definition gets a new id.

Tests: `insert_of_unnest_is_rejected.py`, and `generated_statement_cases.py`, which fails on 0.4.0.
