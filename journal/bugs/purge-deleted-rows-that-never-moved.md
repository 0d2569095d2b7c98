# `purge` deleted rows that never moved

An independent test, by a model, found it. After the switch, a shared depot got the moved key, and `purge` deleted its stock, which no other
shard had.

**Cause.** `purge` deleted by the present key, and a shared parent's key was guarded only during the copy.

**Fix.** `purge` deletes a row only on [proof](../move-proofs.md), and a shared parent keeps its key until then.

**Cost.** The target stores a proof per moved row until `purge`.

**Tests.** `purge_deletes_rows_that_never_moved.py`, `key_move_proof_cases.py`.
