# A check of an amount was rejected after a violation

An independent test of 0.4.0, by a model, found it.

**How it showed.** `SET quantity = quantity - :count WHERE quantity >= :count` is `dependency_rejected` if the column has a CHECK. The first
write takes a part for a job that the office has deleted, and is rejected with 23503. The second takes the same part for another job, and
the stock suffices. The depot has restocked meanwhile.

**Cause.** `list_written_arguments` (crates/postgres/src/procedures/description.rs) counts the amount in the WHERE as a stored argument,
because an amount check is in no comparison. `muster.list_constraint_guards` (constraint_guards.sql) then takes the CHECK for its guard.

**Fix.** The assignment of an argument decides whether it is stored.

**Cost.** None.

**Test.** `amount_check_is_rejected_after_violation.py`
