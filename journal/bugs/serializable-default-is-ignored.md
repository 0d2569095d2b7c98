# A database's SERIALIZABLE default was ignored

An independent test of 0.4.0, by a model, found it.

**How it showed.** In a database whose default isolation is SERIALIZABLE, writes run as READ COMMITTED, and two confirmed writes break a
guard. The application relies on that default: a trigger refuses a second booking of a slot, and takes no lock. In two sessions of the
database, one of two concurrent bookings fails with 40001. With a device's write as one of them, both commit. Neither the manual nor `muster
deploy` mentions the override.

**Cause.** the nodes' sessions set `default_transaction_isolation = 'read committed'` (ISOLATION_OPTION in
crates/postgres/src/connection/mod.rs), also for pushes.

**Fix.** A push session reads the database's default when it first writes, and the writes' transactions have that level. Muster's other
statements keep READ COMMITTED.

**Cost.** In such a database, pushes can fail to serialize and are repeated. A session keeps the level that it began with.

**Test.** `serializable_default_is_ignored.py`
