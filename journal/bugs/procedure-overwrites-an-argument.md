# A procedure overwrites an argument, or blocks the queue

**Found by** the independent test of pushes, by a model.

**How it showed.** After a `CALL` with an `INOUT` parameter, the next statement stored 97 for the argument 3. A call with
an `OUT` parameter or a `COMMIT` waited for ever.

**Cause.** PL/pgSQL's `CALL` assigns the outputs to its arguments, which could also be claims. SQLSTATE `2D000` counted as
a condition of the database.

**Fix.** A call runs through `EXECUTE ... USING`. A procedure that ends its transaction rejects the write, which must be atomic.

**Cost.** PostgreSQL parses the call each time.

**Tests.** `push_differential.rs`, and the scripts `procedure_overwrites_argument` and `procedure_blocks_queue`.
