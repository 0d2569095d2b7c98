# A widened integer fails an installed re-executed query

**Found by** an independent test, by a model, as a lead.

**How it shows.** After a selected column becomes a `bigint`, the query fails at the first value beyond an `integer`. A deployment fixes only the new version.

**Cause.** The statement casts its result to the deployed types. Another width is no change of its facts, so a deployment does not renew a kept version.

**Open.** A renewal would serve a plan with a `bigint`. It was not checked that generated code reads that as it does for an adapted maintained query.

**Test.** `widened_integer_fails_installed_reexecuted_query.py` is expected to fail.
