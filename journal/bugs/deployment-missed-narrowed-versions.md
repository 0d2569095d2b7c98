# A deployment missed narrowed versions

**Found by** an independent test, by a model.

**Symptom.** `deploy --retire-old` neither asked about nor retired a version whose successor had a claim for an argument in a re-executed query, capped an element, merged two arguments, or no longer sent a public column. After a column was widened, it retired an unchanged query.

**Cause.** The comparison covered only the selected columns and the assignments that name an argument, without the arguments' identities. It compared plans, which change with the columns' types.

**Fix.** Every assignment and every sent field of the old version must be in the new one, with the same sharing of arguments. Parameters are compared by name. A query with the same SQL, tables and sent fields, and no policies, is unchanged.

**Cost.** A deployment also asks after a constant or the order of a ranking changes. After a migration it can still ask about an unchanged composed query, or one with policies.

**Test.** `deploy_misses_changed_assignment_of_element.py`, `deploy_misses_changed_claim_of_reexecuted_query.py`, `deploy_misses_column_that_is_no_longer_public.py`, `deploy_misses_merged_arguments.py` and `deploy_retires_unchanged_query_after_migration.py`.
