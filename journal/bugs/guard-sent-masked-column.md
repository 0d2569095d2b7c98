# A guarded expression sent the column that it masks

**Found by** the independent test of SQL and access, by a model.

**How it showed.** A query with `HAVING` selected `right(number, 4)`, and the store had the whole number. 5416902 did not
send it.

**Cause.** The fix for [CASE](case-did-not-protect-its-branches.md) had the device evaluate whatever can fail under a
condition. It wrongly assumed that `-- inputs:` already allowed the operands. A part also dropped a whole condition such as
`quantity <> 0 AND (subquery)`.

**Fix.** A part evaluates the expression, under each piece of the conditions that reads only the row. If only the device
knows whether the value is needed, the part sends NULL and a flag for a row on which it fails, and the device raises the error if it
reads that value. The first flag tested only for a zero divisor, because PostgreSQL 15 has no expression that tests a cast. But the node
evaluates a part's fields, so it can catch any error. For a delegated call, it halves a failed statement's rows until it has the failing ones.

**Cost.** One more boolean per such value and row. A delegated call costs up to two statements per distinct operand if many fail,
and PostgreSQL logs each failure. The deferred error does not name its exact cause. Nodes of 5416902 fail such a query as before.

**Tests.** `guarded_expression_sends_masked_column.py`, `partial_guard_ignored_for_delegated_call.py`,
`division_guarded_by_aggregate.py`, `aggregate_guard_ignored_for_cast.py`, `converted_values_match.py`.
