# A conflict rejected a count of zero

An independent test of 0.4.0, by a model, found it.

**How it showed.** After a conflict on another row, an edit with a valid version guard is `dependency_rejected` if it stores 0, and applied
if it stores 5. The table has `CHECK (counted >= 0)`, an `updated_at` trigger and an audit trigger. A generated column in place of the audit
trigger has the same effect. Another writer changes only the row's remark, which the edit does not assign.

**Fix.** The trials had no valid substitute for 0. A declaration replaces them, and the script has it.

**Cost.** Without the declaration, the edit is rejected with any count, because the office has changed its row.

**Test.** `conflict_rejects_count_of_zero.py`
