# A re-executed query failed on another tenant's row

**Found by** an independent test, by a model.

**How it showed.** After another owner's ordinary write, the query had the error `division by zero`.

**Cause.** PostgreSQL filters a table before it joins, and the check refused only a function of both a column and an argument.

**Fix.** A condition of the outermost WHERE that is not proven total moves above an outer join that has all other conditions. A CASE on
copies of those would not do, since it lacks the joins inside a view. Any other such condition, and such a column of a grouped subquery, is
refused unless its table is restricted by itself.

**Cost.** No index serves a moved condition, and its query sorts all rows that the others allow. A new refusal. [An
overflow](nested-overflow-fails-on-excluded-row.md) in a nested condition needed another fix.

**Test.** `reexecuted_query_fails_on_excluded_row.py`, and `reexecution_guard_cases.py`.
