# A statement without a key did not show in a large set

**Found by** a model that compared the manual's caveats with the promises.

**Symptom.** A pending `UPDATE` or `DELETE` by a condition, or by a unique column, changed the lists but not a large set or the queries derived from it.

**Cause.** The overlay read a set only by primary key.

**Fix.** Such a write reads every page of the table's sets, and stores an image of each match, as it does for a list. It decodes only the entries that pass one equality of the condition.

The independent test of these fixes found that, on a full disk, those images evicted the set and the write still failed. The write is now saved without them
(`keyless_write_evicts_set_on_full_disk.py`).

A later test of the clients found the same where the images fit in the WAL, but not again in the file. A statement now stores at most 1 MB
of a set's images, which the reserve covers (`keyless_write_evicts_set_on_nearly_full_disk.py`).

**Cost.** The write takes as long as reading the set, and so does an upsert whose conflict is on another key than the primary one. That time was not measured.

**Second fix.** Three cases remained: over 10,000 matches, a full disk, and rows that enter the set after the write. All lack a stored image. The device now searches
each page once for each such statement, and adds the images in memory, as it does for a row that enters a list late. A write that stored all its images
records the set's position, so an offline restart searches nothing. A mutation's writes are indexed by row, because replaying a row used to scan them all.

The scan had also made a statement on 5,000 rows block the device. In a development build, five such writes in a row took 1.5 to 3.8 s of CPU each
before the index, and 0.4 to 0.7 s with it. 1,000 rows take 0.1 s and 10,000 take 0.8 s, so the time is now linear.

That costs a read of each changed page while such a statement is pending, and of the whole set at a restart if the set has advanced.

A review of that fix found two faults at a restart. A statement beyond the limit hid the earlier ones too, and a list lost the rows that only a closed set had. The limit now
drops the last statements first, and a write records each set whose targets it did not store, which then loads as evidence
(`restart_hides_statements_on_set.py`, `closed_set_hides_statement_in_list.py`).
A set that was closed at the write was searched only after a restart (`statement_on_closed_set_shows_after_restart.py`).

A target that has since left the set cannot be found again, so a restart dropped that retained row. A stored row without a known write now stays while
such a statement is pending (`restart_drops_retained_row_of_large_statement.py`).

**Limit.** Each target is in memory, so a statement that takes their total over 100,000 loads none, and the set is incomplete and awaits confirmation. A device could do better. Without a limit, one write could exhaust
the memory at every start. Applying the statement as pages are read would need other order pages, indexes and checksums, and was not built.

**Tests.** `statement_changes_large_set.py`, `wide_statement_misses_large_set.py`, `statement_misses_later_rows_of_set.py` and `statement_on_many_rows_changes_a_large_set`.
`statement_exceeds_memory_limit_of_set.py` checks the flags beyond the limit.
