# A write that violated a constraint by itself waited

**Found by** an independent test of the core, by a model. Two of the four forms were regressions.

**How it showed.** These waited for ever: NULL for a `NOT NULL` domain, a `DELETE` whose `SET NULL` met `NOT NULL`, NULL
through an `EXECUTE` whose text began with white space, and an upsert whose update trigger computed an invalid value.

**Cause.** `muster.has_caused_violation` lets a write wait unless it finds the statement that assigned the column. It
found none for a domain or for the action of a foreign key, allowed one space, and looked only for insert triggers.

**Fix.** It attributes all four to the write. A default that violates its domain is excluded before, and still waits.

**Cost.** None expected: the function runs only after an error.

**Test.** `own_violation_blocks_queue.py`.
