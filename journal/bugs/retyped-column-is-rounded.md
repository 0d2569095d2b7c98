# A re-executed query rounded a retyped column

**Found by** an independent test, by a model.

**How it showed.** A total was `current` with 4 for 3.8.

**Cause.** The statement casts its result to the types of the deployment, and nothing compared the columns' types.

**Fix.** A deployment records the type of each column that the statement reads, and the result type of each function. Only another integer
width or length is accepted. A `bigint` result is cast through its text, so it fails instead of rounding.

**Cost.** Any other change of type fails the query until the next deployment.

**Test.** `retyped_column_is_rounded.py`, and `widened_sum_is_not_rounded` of `reexecution_schema_cases.py`.
