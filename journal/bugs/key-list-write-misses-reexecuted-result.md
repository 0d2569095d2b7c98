# A write by a list of keys missed a re-executed result

**Found by** an independent test, by a model.

**How it showed.** The listed rows kept their values, and deleted ones stayed.

**Cause.** A write looks for its targets in the memberships of its table, which a re-executed result is not.

**Fix.** The result applies each write by a condition to its own rows. As for a write by key, a shown row counts as passing the comparisons
with claims.

**Cost.** A write whose condition lists no keys is tested on every row of the result.

**Test.** `key_list_write_misses_reexecuted_result.py`.
