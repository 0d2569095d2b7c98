# A replay ran without its first claims

Found by the independent test of the core, by a model.

**How it showed.** After a restore and a change of the token's claims, an uncontested replay was `claims_changed` if a
default read the changed claim.

**Cause.** A receipt proved only the claims that are parameters.

**Fix.** It also has a digest of all claims but `exp`, `iat`, `jti` and `nbf`. If the claims that the device recorded match
that, they are the replay's `request.jwt.claims`. A receipt of 5416902 has no such digest, so its replay is still rejected.

**Cost.** Eight bytes and one hash per receipt.

**Test.** `replay_with_claim_in_default_is_rejected.py`.
