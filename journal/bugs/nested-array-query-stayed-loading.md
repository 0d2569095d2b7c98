# A query with a two-dimensional array stayed loading

Found by an independent test, by a model. `to_jsonb(ARRAY[ARRAY[0, 0], ARRAY[x, y]])` got neither rows nor an error.

## Cause

The node had PostgreSQL evaluate the array, could not decode it, and took that for an interruption, which it repeats without end.

## Fix

A result that cannot be decoded is an error of the query. A query with a nested `ARRAY` is re-executed, so it gets its rows.

Tests: `nested_array_query_stays_loading.py`.
