# A restart removed the rows that a statement on a full disk had brought into a list

**Found by** a model's review of [the search of large sets](statement-missed-a-large-set.md).

**Symptom.** A pending `UPDATE` without a key flagged rows that only a large set had. They entered a list, and were gone after a restart with the set closed.

**Cause.** On a full disk the write is saved without the images of a set's rows. It then saw no sets at all, so it did not record which one has its targets.

**Fix.** It records each set of the table, as a statement with over 1 MB of images does.

**Cost.** About 10 bytes per set in such a write, and a search of the set at each opening until the verdict.

**Test.** `statement_on_full_disk_misses_closed_set.py`.
