# A trigger kept the old type of a widened column

Found by the independent test of writes, by a model.

**How it showed.** After `ALTER COLUMN ... TYPE bigint`, every write to a table with a PL/pgSQL trigger waited with
42804 until the node restarted.

**Cause.** PL/pgSQL keeps the types of `NEW.x` and `%TYPE` for the life of a session, and the pool reused its sessions
for ever.

**Fix.** A push session records a hash of all column types. An exclusive write compares it when its state is read again,
and before it reports an error of its data. If the hash differs, the node repeats the push in a new session.

**Rejected.** `DISCARD PLANS` after a wait. It misses `%TYPE`, and an old modifier rounds or rejects without any wait.

**Found on the way.** New sessions made the differential test fail: after a trigger's `SET ROLE`, Muster's own functions
were found only if their plans were cached. A mutation now always ends in the node's role.

**The first fix was incomplete.** Its independent test, by a model, widened a column of the trigger's own table. That
renewed no state and raised no error, so `%TYPE` stored 1.2345 as 1.2300. If a write can reach a function with `%TYPE` or `WHEN OTHERS`,
it now compares the hash each time.

**A regression,** found by an independent test of the core, by a model: while unrelated tables were created every 10 ms, each new
session was outdated before its first write. Any such function in the database was enough. A session's first write is now exempt,
since it has cached no types (`unrelated_ddl_starves_exclusive_writes.py`, which allows one failed push per write). Under such DDL a write can still
cost a new session: 500 writes took 4 s at a load average of 100, and 52 s at one of 170 when their trigger reached the handler.

**Cost.** One scan of `pg_attribute` per session, per new state and per such error, or per write that reaches such a function. With 500 tables
and an unrelated handler, a write with a trigger now reads under 200 rows of `pg_class` and `pg_attribute`, polls included.

**Tests.** `widened_column_blocks_writes_with_trigger.py`; `trigger_rounds_to_old_column_type.py`; `push_differential.rs`.
