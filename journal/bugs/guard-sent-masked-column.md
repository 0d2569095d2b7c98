# A guarded expression sent the column that it masks

**Found by** the independent test of SQL and access, by a model.

**How it showed.** A query with `HAVING` selected `right(number, 4)`, and the store had the whole number. 5416902 did not
send it.

**Cause.** The fix for [CASE](case-did-not-protect-its-branches.md) had the device evaluate whatever can fail under a
condition. It wrongly assumed that `-- inputs:` already allowed the operands. A part also dropped a whole condition such as
`quantity <> 0 AND (subquery)`.

**Fix.** A part evaluates the expression, under each piece of the conditions that reads only the row. If only the device
knows whether a division is needed, the part sends NULL and a flag for a zero divisor, and the device divides by the flag.

**Cost.** A cast, a function or an overflow that only an aggregate or a subquery protects fails its query, as in 5416902.
That is open: PostgreSQL 15 has no expression that tests a cast, and a part's row has no value for an error. Sending the
operand was the attempt that leaked.

**Tests.** `guarded_expression_sends_masked_column.py`, `partial_guard_ignored_for_delegated_call.py`,
`division_guarded_by_aggregate.py`; `aggregate_guard_ignored_for_cast.py` is expected to fail.
