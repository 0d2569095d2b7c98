# A handler caught the check's serialization failure

An independent test of 0.4.0, by a model, found it.

**How it showed.** After an unrelated rejection, a trigger's `EXCEPTION WHEN OTHERS` catches Muster's serialization failure, and an update
is lost. A trigger adds each entry to a total, and logs a failure as a warning. The office's short transaction updates the same total. In
any session of the database, the trigger waits and then adds. After a rejection, the entry is confirmed and the total lacks it. A handler
that raises its own error rejects the valid write instead.

**Cause.** `muster.push_writes` (crates/postgres/src/procedures/apply_push.sql) runs the write as SERIALIZABLE, where a concurrent update
raises 40001 inside the application's code. `muster.apply_push` detects only a caught lock timeout.

**Fix.** The trace is rolled back, and the run that commits has the ordinary isolation level. It is repeated unless it reads what the trace
did.

**Cost.** A traced write runs twice, and the trace takes values from its sequences.

**Test.** `handler_catches_serialization_failure.py`
