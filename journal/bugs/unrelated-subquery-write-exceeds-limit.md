# An unrelated write to a subquery exceeds a LIMIT

**Found by** an independent test, by a model.

**How it shows.** A `LIMIT 5` list with an `EXISTS` had eight rows after a write to the step of an order that was not in it.

**Cause.** A write to a table with hashed keys counted as able to remove any row of the list, so no row could push another out.

**Fix.** If the write's key, its values or a list of the same position prove its link to the root, only that root is in doubt.

**Cost.** One more proof for each such root.

**Test.** `unrelated_subquery_write_exceeds_limit.py`.
