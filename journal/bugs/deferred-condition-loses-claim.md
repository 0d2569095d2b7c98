# A deferred condition lost its claim

**Found by** an independent test of the fixes, by a model.

**How it showed.** A re-executed query of 0.4.0 was refused if its claim was in an `OR` or an `EXISTS` beside arithmetic on a column.

**Cause.** The whole conjunct was deferred because `+` can overflow, and a deferred conjunct restricts nothing.

**Fix.** A conjunct with a claim is not deferred for an overflow alone.

**Cost.** [An overflow](nested-overflow-fails-on-excluded-row.md) there can fail on an excluded row, as in 0.4.0.

**Test.** `deferred_condition_loses_claim.py`.
