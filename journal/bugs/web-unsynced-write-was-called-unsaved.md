# `findWrite` called a write unsaved that the next worker applied

**Found by** a model, while it wrote the browser test of [a failed sync](failed-fsync-saves-write.md).

**Symptom.** After `write_outcome_unknown`, `findWrite` returned `undefined`. After a reload the write was pushed.

**Cause.** The worker that had seen the failure answered from its own last id. It outlives a client if another tab is open. The transaction was still whole in the WAL.

**Fix.** That worker answers `write_outcome_unknown` until it has saved another write, which overwrites the transaction.

**Cost.** The application gets its answer only then, or from the next worker.

**Test.** `a write that the disk neither syncs nor erases is unknown until the next worker`.
