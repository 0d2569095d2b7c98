# A list of keys counted as a version

An independent test of 0.4.0, by a model, found it.

**How it showed.** A write over a list of integer keys has no version guard, and is `dependency_rejected` after a rejection in another
table. The rejected write's table has a trigger that sets `updated_at`. The later write marks two assets that the device shows, by `id = ANY
(:ids)`, and the office has changed another column of one. The same writes by single keys are applied. A statement over `unnest(:ids)` is
rejected too.

**Cause.** `MutationPlan::may_be_version` (crates/plan/src/mutation.rs) exempts only a scalar key, so `Call::has_unshown_guard`
(crates/device/src/write_log/row_selectors.rs) takes the list of keys for a version that the device did not show.

**Fix.** A condition on the primary key of the changed rows is no guard.

**Cost.** None.

**Test.** `key_list_is_rejected_after_other_rejection.py`
