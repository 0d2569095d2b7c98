# ARRAY(SELECT ...) changed its meaning

Found by the independent test of SQL, by a model.

**How it showed.** `ARRAY(SELECT lower(name) AS name ... ORDER BY name)` sorted by the table's column, and `ARRAY(SELECT
count(*) ...)` was NULL.

**Cause.** The rewrite to `array_agg` moved ORDER BY into the aggregate, where result names do not exist, and nested an
aggregate in it.

**Fix.** Result names and the position 1 are resolved first. A subquery with an aggregate becomes an array of its one
value, and a window function is refused.

**Deployed plans.** A catalog has no SQL, and the wrong plan is the right one for other SQL. It stays until the
application is deployed again.

**Tests.** `array_subquery_rewrite.py`; `rewritten_queries_match.py`.
