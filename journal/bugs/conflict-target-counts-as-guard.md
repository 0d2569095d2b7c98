# The WHERE of a conflict target counted as a guard

**Found by** the independent test of access, by a model.

**Symptom.** `ON CONFLICT (id) WHERE tenant_id = :auth_tenant_id DO UPDATE` was accepted, and overwrote another tenant's row.

**Cause.** The predicate was among the conditions that the check assumes of the existing row. PostgreSQL uses it only to choose an index.

**Fix.** The check no longer sees it. The plan keeps it, so no definition's id changes.

**Cost.** None at run time. Such definitions are refused, and deployed ones are suspended: `deployed-definitions-escape-a-stricter-check.md`.

**Tests.** `conflict_target_predicate_counts_as_guard.py`, `access_proofs.rs`, and the generated definitions of `tenant_isolation.rs`.
