# Queries with policies differed from PostgreSQL

**Found by** the independent test of SQL and access, by a model.

**How it showed.** Two queries that PostgreSQL runs were refused: a policy read a table in a schema without `USAGE`, or
showed a table to every signed-in user beside another's policy per user. Two lists had rows that PostgreSQL hides: a policy's
function was redefined as `STABLE`, or its `->> 'a.b'` read a nested claim.

**Cause.** `USAGE` was required for every table of the plan. A policy's role counted as a role within one tenant. Volatility
was checked only at the deployment. Claims are flattened to dotted names before a plan reads them.

**Fix.** `USAGE` is not needed for a table that a policy reads and the query does not name. A policy that reads a claim
grants its table. Each fetch checks the volatility of the application's functions and operators. A policy's parameter with a
dot is marked, and refuses a nested claim.

Later fixes cover [the plans of 5416902](released-plans-stayed-wrong.md) and [overloads](redefined-overload-stayed-served.md).

**Cost.** One more round trip per application call and fetch. A query whose policy reads a claim with a dot gets a new id.

**Tests.** `policy_table_needs_schema_usage.py`, `shared_policy_refused_beside_own_rows.py`,
`redefined_policy_function_ignores_table.py`, `policy_reads_nested_claim.py`.
