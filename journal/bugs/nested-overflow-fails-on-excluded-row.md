# An overflow in a nested condition fails a re-executed query

**Found by** the model that fixed [the other failing conditions](reexecuted-query-fails-on-excluded-row.md).

**How it shows.** A view has the condition `amount * 2 > 10`, and only a join restricts its table. Another tenant stores 2147483647, and the
query fails with `a value is out of range`.

**Cause.** Only the conditions of the outermost WHERE can be moved after the joins. The text of a view is not part of the statement.

**Open.** Refusing `+`, `-`, `*` and numeric casts there, as the check does for a division or a parse, would refuse most views with a date or a
total. A fix must inline the view, and keep its owner's privileges.

**Test.** `nested_overflow_fails_on_excluded_row.py` is expected to fail.
