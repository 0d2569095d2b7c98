# A compiled policy exempted tables that it did not restrict

Found by the independent test of the access fixes and by reading, by a model.

**How it showed.** An alias in `-- replaces policies:` had neither a policy nor an access check. With a scalar subquery
in a policy, a device received every row.

**Cause.** The fix that accepts a policy for shared rows exempted by the table's name, wherever the policy was
evaluated.

**Fix.** A replaced relation and a policy that the device would evaluate exempt nothing.

**Cost.** None.

**Tests.** `replaced_policy_alias_is_unchecked.py`; `policy_is_evaluated_on_device.py`.
