# Rare conversions and guards differed from PostgreSQL

Found by a comparison of 694 queries that a model wrote from the manual.

**How it showed.** Five forms were `current` and wrong: an `IN` list that mixes `text` with `char(n)` or `citext`;
`citext IN (SELECT 'a' ...)`; a `UNION` of a `numeric`, a `real` and a double; a subquery's `COLLATE` beside another collation; and
a missing child's `varchar` beside a `char(n)`. Two failed where PostgreSQL has rows: a separator of `string_agg` that its `FILTER`
protects, and a subquery with two rows that a `CASE` protects. `json_agg(DISTINCT text)`, which the manual recommends, was refused.

**Cause.** The items of such a list were compared one by one, and a selected string took the other side's type. All branches of a
`UNION` were converted at once, where PostgreSQL goes from the left. A merged subquery kept its collation explicit. The NULL for a
child lost `varchar`. Neither the separator nor a second row counted as something that can fail.

**Fix.** Each follows PostgreSQL's rule. A guarded subquery returns its first row and a flag for a second one.
Deployed plans [fail](released-plans-stayed-wrong.md).

**Not bugs.** `max` of equal `citext` values can return either, in PostgreSQL too.

**Cost.** Such queries get new plans. A change to a guarded subquery's rows counts them again.

**Tests.** `rewritten_queries_match.py`; `released_plans_fail_or_match.py`.
