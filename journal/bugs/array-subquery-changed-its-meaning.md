# ARRAY(SELECT ...) changed its meaning

Found by the independent test of SQL, by a model.

**How it showed.** `ARRAY(SELECT lower(name) AS name ... ORDER BY name)` sorted by the table's column, and `ARRAY(SELECT
count(*) ...)` was NULL.

**Cause.** The rewrite to `array_agg` moved ORDER BY into the aggregate, where result names do not exist, and nested an
aggregate in it.

**Fix.** Result names and the position 1 are resolved first. A subquery with an aggregate becomes an array of its one
value, and a window function is refused.

**Deployed plans.** They [fail](released-plans-stayed-wrong.md).

**Cost.** Such queries get new plans. None is expected at run time, because only the compiler changes.

**Tests.** `array_subquery_rewrite.py`; `rewritten_queries_match.py`.
