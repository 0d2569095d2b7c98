# A deferred anti join exceeded the statement timeout

**Found by** an independent test of the fixes, by a model.

**How it showed.** A re-executed `NOT EXISTS` that adds an interval to an outer column always timed out on 50,000 rows.

**Cause.** The subquery moved into a `CASE` because `+` can overflow, so the hash join became one scan per row.

**Fix.** A test of a subquery is not deferred for an overflow alone.

**Cost.** [An overflow](nested-overflow-fails-on-excluded-row.md) there can fail on an excluded row, as in 0.4.0. A subquery that divides by an outer column is still deferred.

**Test.** `deferred_anti_join_exceeds_statement_timeout.py`.
