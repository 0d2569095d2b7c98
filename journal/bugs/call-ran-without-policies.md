# A call ran without policies

**Found by** an independent test, by a model.

**Symptom.** After `ALTER ROLE ... BYPASSRLS`, a function call changed another tenant's row.

**Cause.** `muster.assume_role` tested only the tables that the statements name.

**Fix.** A deployment records the tables with row-level security. A call waits while one of them, on which the role has a privilege, has no policies in force.

**Cost.** One catalog lookup per such table and call, which was not measured. Disabling row-level security on an unrelated table stops calls until the next deployment.

**Test.** `call_runs_although_role_bypasses_policies.py`.
