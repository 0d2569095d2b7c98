# A widened or nullable column changed results

Found by the independent check of records against the promises, by a model.

**How it showed.** After `integer` became `bigint`, `sum(minutes) / count(*)` still divided as integers and
`max(minutes) + 1` overflowed. After `real` became `double precision`, composed queries failed. `title::varchar(5)` no
longer truncated once the column was longer, and a derived `count(column)` counted NULLs after `DROP NOT NULL`.

**Cause.** Adaptation skipped composed plans. The compiler dropped a cast to a column's own type, and turned the derived
count into `count(*)` without a requirement that a node checks.

**Fix.** Nodes derive a composed plan's number types again from those of its parts. A result that is still an integer
keeps its type for installed applications. The compiler keeps such a cast, and a derived query relies on no constraint.

A parent or part is adapted together with the queries that a device computes from it. Its new rows would otherwise arrive
up to two seconds before their plans, and overflow or divide as the old type does.

**Deployed plans.** Composed plans are adapted. The dropped cast and the count left no trace, so they
[fail](released-plans-stayed-wrong.md) once the application is deployed again.

**Cost.** A redundant cast to `real`, `varchar(n)` or `numeric(p, s)` now keeps its column from being a join's link, as
any other cast does.

**Tests.** `composed_query_ignores_widened_column.py`; `cast_is_skipped_after_column_is_widened.py`;
`derived_count_ignores_dropped_not_null.py`.
