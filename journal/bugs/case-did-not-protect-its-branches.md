# CASE did not protect its branches in a composed query

Found by the independent test of SQL, by a model.

**How it showed.** `CASE WHEN quantity = 0 THEN 0 ELSE price / quantity * sum(amount) END` failed with a division by
zero while one such row existed.

**Cause.** Each operand that reads only a row became a column of a part, which the node evaluates for every row.

**Fix.** Under `CASE`, `coalesce`, `AND`, `OR`, `HAVING` or a `WHERE` that the device evaluates, the parts select the
operands of an expression that can fail, and the device evaluates it. If the device lacks one of the functions, the
parts evaluate it under the conditions that read only the row.

A correlated subquery gets the conditions that read only the row in its own `WHERE`.

Evaluating on the device [leaked the operands](guard-sent-masked-column.md), and was replaced.

**Deployed plans.** They fail as before, which is never a wrong result, until the application is deployed again.

**Cost.** Such queries get other plans.

**Tests.** `case_guard_ignored.py`; `rewritten_queries_match.py`.
