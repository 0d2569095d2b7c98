# A role within one tenant granted every tenant's rows

**Found by** the independent test of access, by a model.

**Symptom.** An administrator of tenant 1 deleted a task of tenant 2 through a mutation's second statement, and overwrote another tenant's product through an upsert.

**Cause.** Roles were accepted for the whole mutation as soon as one statement was unrestricted. The parts of a composed query were judged separately.

**Fix.** Roles are decided per statement, and the two halves of an upsert together. A role grants nothing in a statement, an `OR` branch or a subquery in which a
claim restricts any table. Looking only at the main table was not enough: with a forgotten join condition the role rescued exactly the unsafe statement.
The keys of rows that a role grants count as restricted values, so that a dispatcher's mutation can still add its own note to such a row.

**Cost.** None at run time. Such definitions are refused, and deployed ones are suspended: `deployed-definitions-escape-a-stricter-check.md`.

**Tests.** `tenant_role_grants_other_tenants.py`, `tenant_role_grants_upsert.py`, `access_proofs.rs`, and the generated definitions of `tenant_isolation.rs`.
