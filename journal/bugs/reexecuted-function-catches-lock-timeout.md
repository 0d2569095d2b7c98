# A function caught the node's lock timeout, and emptied a list

**Found by** an independent test, by a model.

**How it showed.** A list was empty and `current` after a short lock on the table of a policy's function.

**Cause.** Runs have `lock_timeout = 10ms`, and the function's handler turned that error into `false`.

**Fix.** A statement with such a function has no lock timeout. The node cancels its wait, which `OTHERS` does not catch, and discards the
run.

**Cost.** Such a run holds its connection for about 50 ms of a lock, and that connection is then replaced. A handler that names
`query_canceled` can still hide the statement's timeout.

**Test.** `reexecuted_function_catches_lock_timeout.py`.
