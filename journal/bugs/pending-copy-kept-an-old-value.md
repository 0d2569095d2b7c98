# A pending `INSERT ... SELECT` kept a value that its origin no longer had

**Found by** the deterministic simulation, seed 53010468.

**Symptom.** A follow-up job showed its parent's old site beside the parent's new one. A later increment of such a value took the row out of a derived list.

**Cause.** The proofs computed a copied value again at the query's position, but the shown row came from the write's image.

**Fix.** The proven value is one more copy for `display/values.rs`, and the newest wins.

**Cost.** A checkpoint that changes the query's tables decides such rows again.

**Second fix.** A value from a table that the query does not read, such as a part's price, or one that an expression computes, still kept what the device saw at the write.
A result now records the tables of such origins, and treats their memberships as its evidence. A large set counts if it is newer than the image and not newer than the query.

The independent test of the clients found two more cases. A copy did not follow an origin that an earlier statement of its mutation had written, and the proof now replays
that statement. A derived list kept a copy of a rejected value, because it counted only the rejected writes to the row itself.

**Tests.** `copy_after_own_update_stays_outdated.py`, `derived_list_keeps_copy_of_rejected_value.py`,
`pending_copy_follows_a_change_of_its_origin` and `pending_copy_follows_a_table_that_its_list_does_not_read`.
