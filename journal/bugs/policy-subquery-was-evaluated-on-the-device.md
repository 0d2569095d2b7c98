# A policy's scalar subquery was evaluated on the device

Found by the independent test of the operator's tools, by a model.

**How it showed.** With a policy such as `(SELECT is_admin FROM profiles WHERE ...)`, `-- inputs:` and any other
restriction of the table, the store had the rows that the policy hides.

**Cause.** A condition with a scalar subquery runs on the device. `policy-exempted-too-many-tables.md` only withheld the
table's exemption from the access check, which another claim then satisfied.

**Fix.** A lookup of one column by a unique key becomes `EXISTS`, where a missing row cannot make the condition true, so
the node applies it. Any other scalar subquery in a policy is refused.

**Wrong guess.** I took every comparison for strict. An independent test, by a model, showed that `IS NOT TRUE` then emptied the list of a user without a row. A
null-safe test against a constant now becomes `EXISTS` or `NOT EXISTS` of the equality (`policy_null_safe_test_empties_list.py`).

**Cost.** None at run time. Such a query gets a new plan, and no longer needs `-- inputs:`.

**Tests.** `restricted_table_evaluates_policy_on_device.py`; `policies.rs` compares the rewrites with PostgreSQL.
