# A table that the policy role owns blocks its function calls

Found by an independent test, by a model. Each call under `policies of:` waits if the role owns any table with row-level security, and `muster deploy` does not say so. 0.4.0 applied it.

## Cause

Muster cannot see which tables a function uses, so a call waits unless the policies of each table that the role may use apply to it.

## State

Open. Exempting the tables that the role owned at the deployment would let a function read them without policies, which was the leak. `FORCE ROW LEVEL SECURITY` on the table ends the wait. The deployment should refuse such a role.

Tests: `unrelated_owned_table_blocks_function_call.py`, which is expected to fail.
