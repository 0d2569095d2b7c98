# A definition of 0.3.0 escaped the new checks

**Found by** the model that made deployments [check the SQL of 0.4.0 again](../recheck-from-source.md).

**How it showed.** A query that relied on a role in a lookup table's policy stayed served, if only a catalog of 0.3.0 had it.

**Cause.** Such a catalog has no annotations. They were recovered with today's rules, so each new refusal counted as annotated. A definition whose links 0.4.0
had checked was not looked at again.

**Fix.** They are recovered with the rules of 0.3.0, which lack the new checks of roles, of guards and of values under policies. Each deployment repeats that.

**Cost.** A stored plan does not show which conditions come from a policy, so no role grants a table beside a compiled policy. `--keep-old=NAME` resumes such a query.

**Test.** `upgrade_checks_earlier_catalog_cases.py`.
