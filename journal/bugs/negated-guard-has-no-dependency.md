# A guard under NOT EXISTS or on a view had no dependency

Found by the independent test of writes, by a model.

**How it showed.** The edit after a rejected one overwrote another writer.

**Cause.** A trial made each equality on a written row false, which emptied the subquery of `NOT EXISTS`. A view has no
writers, since a device matches relations by name.

**Fix.** Each open comparison is also tried with unchanged equalities. The view is still open. The test also saw the
overwrite once each with a `count(*)` and an `unnest` in the guard.

**Cost.** Twice the trials for a dependent write with a comparison such as `>`.

**Tests.** `negated_guard_dependency.py`; `view_guard_has_no_dependency.py` is expected to fail.
