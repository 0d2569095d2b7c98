# A redeployed query shows an earlier state

**Found by** an independent test, by a model.

**How it shows.** After the catalogs 1, 2, 1 and 2, a derived query showed a reassigned row again.

**Cause.** The store kept the parent's rows of version 1 for that query, also after the query had shown newer ones.

**Fix.** A derived query that shows its current version deletes the retired copy of its parent.

**Cost.** Another closed query that only this copy could serve is `loading` until the device connects.

**Test.** `redeployed_query_shows_earlier_state.py`.
