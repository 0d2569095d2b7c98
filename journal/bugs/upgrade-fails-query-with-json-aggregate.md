# The upgrade failed a query with a JSON aggregate

**Found by** an independent test of the fixes, by a model.

**How it showed.** An installed query that joins a grouped view with `jsonb_agg(jsonb_build_object(...))` failed after the upgrade.

**Cause.** The list of functions that cannot fail on a stored value lacked the JSON constructors and several text functions.

**Fix.** It has them. Those that can fail on a key, a template, a length or a pattern count only if that argument reads no row.

**Cost.** None. Any other unlisted function is still refused there.

**Test.** `upgrade_fails_query_with_json_aggregate.py`.
