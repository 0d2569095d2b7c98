# An overflow in a nested condition failed a re-executed query

**Found by** the model that fixed [the other failing conditions](reexecuted-query-fails-on-excluded-row.md).

**How it shows.** A view has the condition `amount * 2 > 10`, and only a join restricts its table. Another tenant stores 2147483647, and the
query fails with `a value is out of range`.

**Cause.** Only the conditions of the outermost WHERE can be moved after the joins. The text of a view is not part of the statement.

**Fix.** A deployment stores a second statement, which a node runs after an overflow. It inlines the views, and replaces each such table by a materialized WITH query
of the rows that the statement's own equalities connect with a claim. No condition can reach another row then. The first run's error is not shown.

| Considered | Why not |
|---|---|
| Refusing `+`, `-`, `*` and numeric casts there | It would refuse most views with a date or a total. |
| Moving the condition to the outermost WHERE | It does not work for an outer join, a subquery test or a grouping, and needs the view's text mapped to its tree. |
| Computing in `numeric` | It needs that mapping too, changes a division, and does nothing for dates. |
| Always running the second statement | A materialized query takes no further condition and no index, so ordinary queries would be slower. |

**Cost.** While such a row exists, each run is two. Nothing otherwise.

That left `policies of:`, functions, recursion and other forms without a second statement. [They are guarded or refused](../prefilters.md).

**Test.** `nested_overflow_fails_on_excluded_row.py`, `nested_overflow_fails_query_under_role.py`, 12 forms in `reexecution_guard_cases.py`, and `early_evaluation_cases.py`.
