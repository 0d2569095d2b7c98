# A kept query used the declarations of another version

**Found by** the independent test of access, and the independent test of the operator's tools, by a model.

**Symptom.** A kept version served a replaced policy again after `--retire-old`. A kept query that was renamed failed for good.

**Cause.** Declarations on row-level security were looked up by name in the newest catalog.

**Fix.** They are kept per definition id. Using only the query's own catalog would have been simpler, but then `--keep-old` could not keep installed applications
working across a change of policy. So a query follows the later versions of its name, until one of them is retired.

**Cost.** None.

**Tests.** `kept_query_outlives_policy.py`, `kept_query_of_secured_table_fails.py`
