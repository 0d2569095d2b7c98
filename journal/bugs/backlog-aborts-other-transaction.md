# A backlog's deadlock aborted another transaction

An independent test of 0.4.0, by a model, found it.

**How it showed.** A backlog of single-row updates deadlocks with the customer's transaction, and PostgreSQL aborts the customer's. The
customer's transaction updates job 4 and then job 1. The backlog updates jobs 1 to 4, and waits about 0.35 s each for jobs 2 and 3, which
two other short transactions hold.

**Cause.** `LOCK_TIMEOUT` (crates/postgres/src/push/mod.rs) limits each wait, and not the time for which `muster.apply_push` has held the
locks of its earlier writes. The customer's deadlock check runs 1 s after its own wait began, when the push has waited only 0.3 s.

**Fix.** After 0.4 s, a transaction waits only 5 ms for a later write's lock, and starts no write that runs a function. It commits the
earlier ones instead.

**Cost.** A slow backlog with functions has more transactions.

**Test.** `backlog_aborts_other_transaction.py`
