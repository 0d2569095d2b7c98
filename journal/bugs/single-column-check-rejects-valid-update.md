# A check of one column rejected a valid update

An independent test of 0.4.0, by a model, found it.

**How it showed.** a valid write that depends on no rejected write is applied. Nobody else writes. Offline, the device edits an order, edits
it again with an invalid `urgency`, and closes it with `hours = 2.50`. The close is `dependency_rejected`. The manual puts it in doubt only
if a CHECK combines the argument with a column, and `hours >= 0` does not.

**Cause.** `muster.list_argument_columns` (constraint_guards.sql) takes `is_bare` from `inserted_arguments`, so `SET hours = :hours` counts
as computed, and `muster.list_constraint_guards` takes its single-column CHECK for a guard.

**Fix.** An argument under casts counts as stored, and a check concerns only the columns that the statement leaves alone.

**Cost.** None.

**Test.** `single_column_check_rejects_valid_update.py`
