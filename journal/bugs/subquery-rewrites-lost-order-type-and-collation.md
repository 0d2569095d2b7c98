# Rewrites of subqueries and joins lost an order, a type and a collation

Found by the independent test of SQL, by a model.

**How it showed.** `row_number() OVER ()` ignored a sorted subquery. A subquery's `'a'` compared with `citext` without
letter case. `upper(coalesce(child.name, 'é'))` used the wrong collation in the rows without a child.

**Cause.** Merging a subquery dropped its order for window functions, and let its string take a type from the outer
query. The NULL in place of a child's column had no collation.

**Fix.** Such a window gets the subquery's order, the string is cast to text, and the NULL has its column's collation.

**Deployed plans.** They [fail](released-plans-stayed-wrong.md).

**Cost.** Such queries get new plans. None is expected at run time, because only the compiler changes.

**Tests.** `rewritten_queries_match.py`.
