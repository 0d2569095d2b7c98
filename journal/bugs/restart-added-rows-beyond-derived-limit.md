# A restart added rows beyond a derived list's limit

**Found by** an independent test, by a model.

**How it showed.** A `LIMIT 4` list of a large set gained an edited and reassigned row from rank 5,000.

**Cause.** The replay of the last result has only the set's written rows, so all of them were within its limit and counted as shown.

**Fix.** For the limit, only the rows that the store has count as shown.

**Test.** `restart_adds_rows_beyond_derived_limit.py`.
