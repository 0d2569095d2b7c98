# A guard under NOT EXISTS had no dependency

Found by the independent test of writes, by a model.

**How it showed.** The edit after a rejected one overwrote another writer.

**Cause.** A trial made each equality on a written row false, which emptied the subquery of `NOT EXISTS`.

**Fix.** Each open comparison is also tried with unchanged equalities.

**Cost.** Twice the trials for a dependent write with a comparison such as `>`.

**Tests.** `negated_guard_dependency.py`.
