# Other spellings of a version guard had no dependency

**Found by:** the independent test of pushes, by a model.

**Symptom:** With a range in an upsert, a boolean test, `greatest(...)`, a simple `CASE` or a function's argument, the edit after a rejected one overwrote another writer.

**Cause:** The outline guessed a comparison's result from the operators that occurred in it, took any argument in an increment for an amount, and did not read select lists, `HAVING` or most of a value.

**Fix:** Only `columns operator arguments` has a known result (`statement_outline/comparisons.rs`); a trial tries both results of any other. An amount must be added to the old value in the update itself.
Comparisons are read in values, calls, `HAVING` and set operations.

**Cost:** A `SELECT f(column, :argument)` depends on a rejected write of that column even if the function compares nothing.

**Tests:** `upsert_range_guard_dependency.py`, `boolean_test_guard_dependency.py`, `call_argument_guard_dependency.py`, `guarded_backlogs_match_model.py`.

A lead reported the same overwrite for a statement on any number of rows. It did not repeat after a rejection:
`many_row_guard_dependency.py` holds, also on 5416902. If such a statement merely finds no row, nothing is rejected, and the
next edit can match the other writer's revision, as the same SQL would in PostgreSQL.
