# coalesce sent an operand that the result hides

**Found by** the independent test of SQL and access, by a model.

**How it showed.** `coalesce((SELECT pseudonym ...), legal_name)` showed the pseudonym, and the store had the legal name.

**Cause.** Every operand counted as shown by the result.

**Fix.** Only the first does, and the others need `-- inputs:`. Deployed queries of that form are suspended.

**Cost.** More queries need the annotation.

**Tests.** `coalesce_sends_unused_operand.py`; `access_proofs.rs`.
