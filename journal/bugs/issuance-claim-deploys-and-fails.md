# `:auth_iat` deploys and fails on each device

**Found by** the independent test of access, by a model.

**How it showed.** `subscribe` failed with "the token has no claim".

**Cause.** Devices drop `exp`, `iat`, `jti` and `nbf`, so that a refresh changes no query. The compiler did not know that.

**Fix.** `muster check` refuses these claims, also in a compiled policy. Keeping them would download every list again at each refresh.

**Cost.** None: no such definition has worked.

**Test.** The script `issuance_claims_are_unusable`.
