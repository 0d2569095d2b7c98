# A keyless write changed other owners' rows in a re-executed result

**Found by** an independent test of the fixes, by a model.

**How it showed.** A pending `DELETE ... WHERE owner_id = :auth_owner_id` emptied a team's list that does not select `owner_id`.

**Cause.** The fix for writes by a list of keys assumed the claim for every row, also where the claim alone selects the rows.

**Fix.** Only a statement that names the row's whole key assumes the claim.

**Cost.** Such a result keeps the user's own rows too until it is confirmed.

**Test.** `keyless_write_changes_reexecuted_rows_of_others.py`.
