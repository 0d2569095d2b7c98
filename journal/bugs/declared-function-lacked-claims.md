# A declared function lacked claims

**Found by** an independent test, by a model.

**Symptom.** A policy's PL/pgSQL helper found no `is_anonymous`, and a guest saw a hidden row.

**Cause.** The node built `request.jwt.claims` from the claims that the check had seen.

**Fix.** The node appends the token's payload to the values of such a view. A parameter in the plan was rejected: devices of 0.4.0 could not bind it, and each new session id would hide the stored result.

**Cost.** Users do not share such a view, and no node prepares it for a failover. A refreshed token with any other claim reconnects.

**Test.** `policy_function_lacks_claim.py`.
