# The SELECT of an insert with DO NOTHING hid its arguments

**Found by** an independent test of operations, by a model. It was a regression of the fix in `function-of-a-write-runs-twice.md`.

**How it showed.** After a column became `timestamptz`, a pending write stored a time that was 9 hours off. A range guard
in that `SELECT` passed after a rejected edit.

**Cause.** That fix describes the `SELECT` apart from its insert, and the checks of types and of comparisons read only the insert.

**Fix.** Both read all parts.

**Cost.** None expected: they read a few more elements.

**Tests.** `do_nothing_source_keeps_old_argument_type.py` and `do_nothing_source_range_guard_dependency.py`.
