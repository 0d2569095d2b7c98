# A table that the policy role owns blocked its function calls

**Found by** an independent test, by a model.

**How it showed.** Each call under `policies of:` waited if the role owned any table with row-level security. 0.4.0 applied it.

**Cause.** Muster cannot see which tables a function will use, so a call waited unless the policies of each table that the role may use applied to it.

**Fix.** If there is such a table, the mutation runs in a subtransaction between two readings of PostgreSQL's counts of scans and rows. It waits only if those or its
locks show that table or one of its partitions. That also holds if it fails, because its error could have a row's values. Exempting the tables that the role
owned at the deployment would have let a function read them without policies.

**Cost.** Two scans of `pg_class` per write, only while there is such a table. Each attempt of a waiting call takes values from its sequences.

**Test.** `unrelated_owned_table_blocks_function_call.py`, `function_uses_owned_table.py`, `call_runs_although_role_bypasses_policies.py`.
