# A write is rejected over its own device's update, after checks were omitted for speed

Found by an independent test, by a model. A backlog committed, and the link broke before its verdicts. The device then made an invalid and a valid edit of a row that the backlog had updated. The valid one was
`dependency_rejected`, although nobody else wrote. No release has this.

## Cause

A transaction with all pending guards did not check the targets of its writes with declared triggers, and so recorded its row versions as unchecked. The node cannot know that no later write will rest on them.

## Fix

The omission is removed, which costs Wicklow [8 to 9% more CPU per write](../cost-per-write.md#the-omitted-checks-were-removed).

The same history still rejected the write if no guard on an unshown value followed the update. An independent test, by a model, also showed that without any fault: a backlog
of 160 writes has two pushes, and only its own transaction can be repeated with the checks. So an update by key is now always checked if it can change a table whose
deployed updates have a guard in a constraint (`muster.list_guarded_tables`). That costs such an update a lock and a savepoint of its own. An application without such a table pays nothing.

Tests: `omitted_checks_reject_later_write.py`, `divided_backlog_rejects_valid_write.py`, and `own_version_is_seen_after_lost_verdict` in `backlog_check_cases.py`.
