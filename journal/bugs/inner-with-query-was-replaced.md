# An inner WITH query was replaced by an outer one of its name

Found by an independent test, by a model. A job got 3 open tasks in place of 1.

## Cause

Uses were replaced by name, without scopes. In the other direction, an inner query could capture a table that the copied outer query reads. The clause of an insert's SELECT also reached into ON CONFLICT.

## Fix

Both collisions are refused, as is `TABLE name`, which the parser does not report as a relation. The replacement ends at ON CONFLICT.

Tests: `inner_with_query_is_replaced.py`, and `generated_statement_cases.py`, which fails on 0.4.0.
