# A shard move dropped the proof of a device's earlier claims

**Found by** the independent test of the operator's tools, by a model. A valid pending write was rejected as
`claims_changed`.

**Cause.** A takeover did not copy `muster.claim_sets`, and a new shard did not know that claims were once not recorded.

**Fix.** The takeover copies the former, and `assign` the latter.

**Cost.** A takeover also carries the device's claim sets. That was not timed.

**Test.** `shard_move_drops_proof_of_claims.py`.
