# `purge` trusted a restored shard's entry

An independent tester's lead, by a model, found it. A target that was restored to an earlier stay of the key let `purge` delete the only
rows.

**Cause.** Any generation on another shard counted.

**Fix.** The move records its generation, and the proofs are on the target, so its restore loses them.

**Cost.** None.

**Tests.** `key_move_proof_cases.py`.
