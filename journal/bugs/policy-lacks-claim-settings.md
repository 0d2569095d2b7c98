# A policy of a mutation lacks the settings of single claims

**Found by** the independent test of access, by a model.

**How it showed.** A policy on `request.jwt.claim.NAME` worked in a query, and rejected every write as `no_row`.

**Cause.** A push set only `request.jwt.claims`.

**Fix.** `muster.set_claims` also sets one setting for each claim whose name is an identifier.

**Cost.** One `set_config` per claim for each exclusive write.

**Test.** The script `policy_mutation_lacks_claim_settings`.
