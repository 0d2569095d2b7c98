# The access check trusts identifiers without foreign keys

**Found by** the caveats of the manual, by a model.

**Symptom.** A list of comments that follows `subject_id` without `subject_type` has other tenants' comments on other tables' rows with the same numbers. A join through a shared lookup key, such as a category, lists every tenant's rows of that category.

**Cause.** Any equality with an identifier of a restricted row counts as a link.

**Fix.** A polymorphic reference links only with its type. The shared lookup key is still open. `jobs.category_id = mine.category_id` and the supported
`jobs.depot_id = technicians.depot_id` have the same shape, with or without foreign keys, so no rule on the schema separates them. Refusing lookup tables
without a tenant's column also refuses "other jobs at my site". A fix needs an annotation that says which tables are shared.

**Cost.** Queries that omit a polymorphic reference's type are refused.

**Tests.** `access_proofs.rs`; `shared_lookup_key_restricts.py` is expected to fail.
