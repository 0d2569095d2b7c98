# A replay overwrote a large object

An independent test of 0.4.0, by a model, found it.

**How it showed.** Promise (docs/restores.md): a write from a lost history is applied only if every row version that it reads or changes is
older than it.

**Cause.** PostgreSQL takes no predicate lock on a system catalog, and `muster.list_used_tables` skips the relations with an OID below
16384. A large object's data are rows of the catalog `pg_largeobject`, so a replay that calls `lo_put` overwrites what another writer stored
after the restore.

**Fix.** The statistics of `pg_largeobject` count as those of a table without predicate locks.

**Cost.** Such a replay scans that catalog, and is superseded if the owner of the `muster` schema cannot read it.

**Test.** `replay_overwrites_newer_large_object.py`
