# An aggregate insert counted as a guard

**Found by** an independent test, by a model.

**Symptom.** A device added a task to another tenant's job. `ROLLUP`, an outer aggregate in a subquery, and a later guard that read the inserted row through a view had the same effect.

**Cause.** Any subquery in the select list counted as proof that the insert has no aggregate.

**Fix.** Only a column outside an aggregate proves that, and not with a grouping set. A later statement that reads a view guards no earlier one.

**Cost.** Such a mutation needs a guard before its insert.

**Test.** `aggregate_insert_with_exists_passes_guard.py`, `insert_that_can_aggregate_guards_nothing` and `later_guard_must_not_read_the_inserted_row_through_a_view`.
