# A lookup hid an upsert's read from a replay's check

An independent test of 0.4.0, by a model, found it.

**How it showed.** Promise (docs/restores.md): a write from a lost history is applied only if every row version that it reads or changes is
older than it.

**Cause.** ON CONFLICT takes no predicate lock. `muster.list_used_tables` infers such a read from an index with fetches and without any
SIReadLock. PostgreSQL counts fetches per index, so one ordinary lookup of another row through that index hides the unlocked read. The
function's guard then matches a version that another writer made after the restore.

**Fix.** If the locks do not account for all fetches, the write runs again with bitmap scans. Only ON CONFLICT then fetches through an
index.

**Cost.** A traced function that reads one row twice runs once more.

**Test.** `replay_misses_upsert_read_beside_index_lock.py`
