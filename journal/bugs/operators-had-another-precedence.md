# Operators had the parser's precedence

Found by the independent test of SQL, by a model.

**How it showed.** `-a ^ 2` was negative, `@ a - b > 5` missed rows, and `t ~ 'a' || 'b'` was grouped to the right. A
cast to `"char"` was one to `char(1)`.

**Cause.** The compiler took the grouping of `sqlparser`, and dropped the quotes of a type's name.

**Fix.** A sequence of operators without parentheses is flattened, and grouped again by PostgreSQL's five levels. An
operator directly after `LIKE`, `BETWEEN` or `IS DISTINCT FROM` that the parser applies to the whole condition is
refused.

**Deployed plans.** They [fail](released-plans-stayed-wrong.md).

**Cost.** Such queries get new plans. None is expected at run time, because only the compiler changes.

**Tests.** `operator_precedence.py`; `rewritten_queries_match.py`.
