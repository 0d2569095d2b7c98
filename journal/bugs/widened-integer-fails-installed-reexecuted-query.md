# A widened integer fails an installed re-executed query

**Found by** an independent test, by a model, as a lead.

**How it shows.** After a selected column becomes a `bigint`, the query fails at the first value beyond an `integer`. A deployment fixes only the new version.

**Cause.** The statement casts its result to the deployed types. Another width is no change of its facts, so a deployment does not renew a kept version.

**Fix.** A deployment compiles each kept version with a `smallint` or an `integer` again, and renews it if a type differs. Generated code gets the same plan as
for [an adapted query](../../docs/schema-changes.md).

**Cost.** One more compilation per such version and deployment. Between the migration and the deployment, a large value still fails the query.

**Test.** `widened_integer_fails_installed_reexecuted_query.py`.
