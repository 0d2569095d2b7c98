# A write that violated a constraint by itself waited

**Found by** an independent test of the core, by a model. Two of the four forms were regressions.

**How it showed.** These waited for ever: NULL for a `NOT NULL` domain, a `DELETE` whose `SET NULL` met `NOT NULL`, NULL
through an `EXECUTE` whose text began with white space, and an upsert whose update trigger computed an invalid value.

**Cause.** `muster.has_caused_violation` lets a write wait unless it finds the statement that assigned the column. It
found none for a domain or for the action of a foreign key, allowed one space, and looked only for insert triggers.

**Fix.** It attributes all four to the write. A default that violates its domain is excluded before, and still waits.

**The first fix went too far,** as its independent test showed, by a model. It blamed any update trigger for a row that the upsert had inserted, and the write
for a new domain column behind an insert without a column list. The trigger must now name the column, and such an insert waits.

**Cost.** None expected: the function runs only after an error.

**Tests.** `own_violation_blocks_queue.py`, `update_trigger_rejects_upsert_after_migration.py` and `new_domain_column_rejects_write_with_trigger.py`.
