# A relaxed copy of a condition was stronger than the original

Found by an independent test, by a model. A DELETE with `IN (SELECT ... EXCEPT SELECT ... WHERE ...)` left a matching row, and was confirmed. By reading, so could `flag = id IN (...)`, and the ON of an inner join that is nested in an outer one.

## Cause

To keep a condition from failing on another tenant's row, the statement first tests a copy without the parts that can fail. That is weaker only if the subquery grows with a weaker WHERE and the operator is monotonic. The code excluded the forms known not to be.

## Fix

It now lists those that are: one plain SELECT with joins, under EXISTS, IN, ANY or `=` with a simple operand. A subquery that begins with WITH or a parenthesis counts as one. Deployed mutations get this with the upgrade.

Tests: `except_subquery_skips_rows.py`, and `generated_statement_cases.py`, which fails on 0.4.0.
