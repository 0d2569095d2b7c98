# A rejection disabled a row lock

An independent test of 0.4.0, by a model, found it.

**How it showed.** After an unrelated rejection, a write that has waited for a row lock does not see the holder's commit, and exceeds a
checked limit. A trigger has the usual form for READ COMMITTED: it locks the slot `FOR UPDATE`, and then counts its bookings. The office
books the last place in a short transaction, while the device pushes a booking. In any session of the database, that booking waits and is
refused. After the rejection of a write to another table, it is confirmed, and the slot has two bookings with a capacity of one.

**Cause.** `muster.push_writes` (crates/postgres/src/procedures/apply_push.sql) runs the rest of the push as SERIALIZABLE. Its snapshot
precedes the wait, and PostgreSQL detects no conflict with a READ COMMITTED transaction that has only locked the row. `muster.find_conflict`
(restore_rule.sql) uses the same snapshot.

**Fix.** The trace is rolled back, and the run that commits has the ordinary isolation level. It is repeated unless it reads what the trace
did.

**Cost.** A traced write runs twice, and the trace takes values from its sequences.

**Test.** `rejection_disables_row_lock.py`
