# Ten more forms failed on another tenant's row

Found by an independent test, by a model. In most, an argument failed the query exactly when it equalled that row's value.

## Cause

The check listed the positions that PostgreSQL evaluates early, and took every window function, aggregate and subquery for total.

## Fix

[The second run](../prefilters.md) covers every table that has a prefilter. For the others, the rule is turned around: a subquery's column counts as early unless that subquery's own equalities restrict its table, or it has a total or a `LIMIT`. An aggregate or a window function counts as fallible unless it is listed.

The cost is a refusal where such a table has no prefilter.

Tests: `early_expression_leak_cases.py`, `unlisted_failure_leak_cases.py` and `early_evaluation_cases.py`.
