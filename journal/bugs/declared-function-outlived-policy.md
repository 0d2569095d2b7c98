# A declared function outlived its table's policy

**Found by** an independent test, by a model.

**Symptom.** After `DISABLE ROW LEVEL SECURITY`, the query stayed `current` with other tenants' notes.

**Cause.** The declared tables were in the read set, but not among the definitions that a run verifies.

**Fix.** With a role, they are resolved with the statement, and so are their policies and the functions of those.

**Cost.** A change to such a policy or to a column's type needs a deployment.

**Test.** `declared_function_outlives_policy.py`.
