# A write is rejected over its own device's update, after checks were omitted for speed

Found by an independent test, by a model. A backlog committed, and the link broke before its verdicts. The device then made an invalid and a valid edit of a row that the backlog had updated. The valid one was
`dependency_rejected`, although nobody else wrote. No release has this.

## Cause

A transaction with all pending guards did not check the targets of its writes with declared triggers, and so recorded its row versions as unchecked. The node cannot know that no later write will rest on them.

## Fix

The omission is removed, which costs Wicklow [8 to 9% more CPU per write](../cost-per-write.md#the-omitted-checks-were-removed).

By reading, the same history still rejects the write if no guard on an unshown value follows the update in its backlog, because such an update has never been checked.

Tests: `omitted_checks_reject_later_write.py`.
