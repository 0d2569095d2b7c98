# A deployment missed a column that a mutation stops writing

**Found by** the independent test of access, by a model.

**Symptom.** Removing `plan = initcap(:plan)` asked for no decision, and old applications went on setting the column.

**Cause.** The comparison read the predicted values, in which a server-only function is unknown and has no arguments.

**Fix.** Every assigned column whose value is unknown, or whose type is unsupported, counts as written.

**Cost.** Removing an assignment of `now()` also asks for a decision.

**Tests.** `deploy_misses_removed_argument_column.py`
