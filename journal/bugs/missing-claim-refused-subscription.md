# After a restart with a missing claim, `subscribe` failed

**Found by** the independent test of the clients, by a model, by reading.

**Symptom.** `subscribe` gave `invalid_arguments`, where the same token without a restart gives `hidden`. The Rust and
Kotlin applications then had no subscription for the claim's return to fill.

**Cause.** The query was bound to the claims before the store was read.

**Fix.** If the store has rows of the query or of its parent that the claims do not cover, it opens as `hidden`. Without
stored rows, the call still fails and names the claim.

**Cost.** One more lookup when a binding fails.

**Test.** `restart_without_claim_refuses_subscription.py`.
