# The access check trusts identifiers without foreign keys

**Found by** the caveats of the manual, by a model.

**Symptom.** A list of comments that follows `subject_id` without `subject_type` has other tenants' comments on other tables' rows with the same numbers. A join through a shared lookup key, such as a category, lists every tenant's rows of that category.

**Cause.** Any equality with an identifier of a restricted row counts as a link.

**Fix.** A polymorphic reference links only with its type. The shared lookup key is still open. `jobs.category_id = mine.category_id` and the supported
`jobs.depot_id = technicians.depot_id` have the same shape, with or without foreign keys, so no rule on the schema separates them. Refusing lookup tables
without a tenant's column also refuses "other jobs at my site". A fix needs an annotation that says which tables are shared.

**Second attempt.** Renaming `tenant_id` to `technician_id` and `categories` to `sites` turns the leak into that supported query, so only names can separate
them. The check now refuses the join if the claim's column has one of six usual names for a tenant, and no reference leads from the lookup table to a tenant.
Other names, and a tenant that is reached through a user's row, stay open.

**Cost.** Queries that omit a polymorphic reference's type are refused.

**Tests.** `access_proofs.rs`; `shared_lookup_key_restricts.py`; `shared_lookup_key_beside_unknown_tenant.py` is expected to fail.
