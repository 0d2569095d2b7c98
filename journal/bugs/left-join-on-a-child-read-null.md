# A left join on a one-to-many child read NULL

Found by the independent test of SQL, by a model.

**How it showed.** `jobs LEFT JOIN visits ... LEFT JOIN rates ON rates.id = rate_id AND visits.is_billable` had no rate
in any row, and a total of 250 was NULL.

**Cause.** A matched row takes the columns that do not read the child from its parent's part, so that their ranks are
comparable. A table counted as depending on the child only if it was joined by an equality with it.

**Fix.** Every table whose ON reads a dependent table is dependent too, for the select list and for WHERE.

**Deployed plans.** A node recognizes such a plan by the NULL in its parents' part, and fails it until the next
deployment. The right plan can have the same parts, so the failing ones get other ids.

**Cost.** Sorting by a text of such a table under a linguistic collation is refused, because its ranks come from two
parts.

**Tests.** `left_join_condition_on_child.py`; `deployed_plans_after_upgrade.py`; `rewritten_queries_match.py`.
