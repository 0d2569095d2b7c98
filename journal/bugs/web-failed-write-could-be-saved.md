# A web `mutate` that failed could have saved its write

Found by the check of the manual against the promises, by a model.

**How it showed.** After a crash of the worker, `mutate` failed with `worker_failed` although the write was saved, so a
retry duplicated it. By reading, the same held for `version_mismatch` and for a next owner that could not open the
store.

**Cause.** A closing client failed its unanswered requests with its own error, whether or not an owner had run them.

**Fix.** A crashed worker is replaced, and the receipts answer the repeated request. If the client must close, or the
receipt is gone with its store or its slot, the write fails with `write_outcome_unknown`, and `findWrite` of a new
client looks up its receipt.

**Cost.** One more error code. A request that crashes the worker does so three times.

**Tests.** `a write is saved once when its worker crashes`; `a new client finds out which unanswered writes were saved`.
