# A statement without a key did not show in a large set

**Found by** a model that compared the manual's caveats with the promises.

**Symptom.** A pending `UPDATE` or `DELETE` by a condition, or by a unique column, changed the lists but not a large set or the queries derived from it.

**Cause.** The overlay read a set only by primary key.

**Fix.** Such a write reads every page of the table's sets, and stores an image of each match, as it does for a list. It decodes only the entries that pass one equality of the condition.

The independent test of these fixes found that, on a full disk, those images evicted the set and the write still failed. The write is now saved without them
(`keyless_write_evicts_set_on_full_disk.py`).

**Cost.** The write takes as long as reading the set, and so does an upsert whose conflict is on another key than the primary one. That time was not measured.

**Open.** With over 10,000 matches the set stays unchanged and awaits confirmation. The images would be in memory and in the queue, and replaying a row scans its mutation's
writes, so the time is quadratic. A row that enters the set after the write is not changed either. Both need the statement to be applied as pages are read, which the
order pages, the indexes and the checksum do not allow. That was not built.

**Tests.** `statement_changes_large_set.py` and `statement_on_many_rows_changes_a_large_set`. `wide_statement_misses_large_set.py` is expected to fail.
