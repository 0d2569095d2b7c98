# A comparison of records failed on another tenant's row

Found by an independent test, by a model. With an argument, the error revealed that row's value.

## Cause

Its code, 42804, is of a class after which the node made no [second run](../prefilters.md), and the check took every built-in predicate for total.

## Fix

The second run follows that class too, unless it would replace a missing privilege of the query's role. A comparison of records counts as fallible.

Tests: `record_comparison_leaks_excluded_row.py`.
