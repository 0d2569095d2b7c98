# An expression of a sorted, grouped or united view fails on another tenant's row

Found by an independent test, by a model. A re-executed query that joins such a view was accepted, and another tenant's zero divisor or malformed text failed it, in eight of eight forms. With an argument in such an expression, a device found another tenant's amount in ten subscriptions, by bisection on the overflow. 0.4.0 has it too.

## Cause

The check knew that PostgreSQL computes the selected columns of a grouped subquery before the join around it. It missed the values that only sort, rank or group, `HAVING`, and the other
subqueries that PostgreSQL does not merge into their parent.

## Fix

Every value of a subquery that groups, sorts, has a window, a set-returning function or a set operation, or is a materialized `WITH` query, counts as computed on all its rows, unless its own conditions have a claim.
The check refuses it if it can fail, and the node handles an overflow as it does in a condition, unless that depends on an argument, which is refused too. It costs the refusal of such views if they call a function that the check does not know to be total.

A second test found three more forms. A claim counts only if its condition reads a row of the subquery, and a column with an argument on the optional side of an outer join counts as computed early.

A column without an argument could still fail there, and in a view with `security_barrier`. [The second run](../prefilters.md) covers those.

Tests: `view_expression_fails_on_excluded_row.py`, `window_order_reveals_excluded_value.py`, `early_column_reveals_excluded_value.py`, and `early_column_fails_on_excluded_row.py`.
