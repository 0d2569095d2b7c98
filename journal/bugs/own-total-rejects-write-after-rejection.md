# A device's own update of a total rejects its writes after a rejection

Found by an independent test, by a model. With no other writer, one invalid line gets each later line of its job `dependency_rejected`, if an undeclared trigger keeps the job's total. 0.4.0 applied them.

## Cause

No write is traced before a rejection, so the trigger's update is unchecked, and the device's own version then counts as unseen.

## Fix

That of [the own call](own-call-before-rejection-rejects-write.md).

Tests: `own_total_rejects_write_after_rejection.py`, and `own_total_is_found_by_reference` in `hidden_skip_cases.py`.
