# A tenant's role counted as global

**Found by** an independent test, by a model.

**Symptom.** `data ->> 'team' = :auth_team AND :auth_role = 'admin'` let one team's administrator read another team's user.

**Cause.** A role granted every row unless the analysis had proven a restriction, so each claim that it did not understand made the role stronger. That also held for mutations, and for a claim in a subquery. Re-execution then accepted what the first analysis had refused.

**Fix.** `access/roles.rs`: any condition that relates a claim to a row, understood or not, makes the role one within a tenant. Only `<>` is exempt. The refusal of a whole statement is final, unless policies apply.

**Cost.** A global administrator's statement that also tests a personal claim needs `-- unrestricted:`.

**Test.** `reexecution_takes_tenant_role_for_global.py`, and `role_grants_nothing_beside_any_form_of_a_claim`.
