# Pending upserts and statements without a key missed each other's rows

**Found by** `statement_forms.rs`, which a model wrote to follow three leads: a row that flickers after a rejected upsert, one without its pending
increment, and an upsert with a wrong value. The other random histories have only statements with a key. 468 of its first 4,000 histories failed.

| Symptom | Cause | Fix |
|---|---|---|
| Two upserts of one unique value gave two rows. A later `UPDATE` or `DELETE` by a condition skipped an upserted row | An upsert's values are predicted, and a condition matched no predicted value | It matches the values that are only guessed, and the log indexes them |
| An upsert replaced another row that had its primary key | It was shown as an insert | It shows nothing |
| The second of two upserts vanished when the first was rejected | The log indexes a mutation by the rows that it first wrote | An insert that a conflict prevents stays as a write without effect |
| A statement skipped a row that a rejection had restored | Only rows that a checkpoint changed were tested again | The rows of rejected writes are too, in passes until no insert changes |
| An upsert still updated a row whose unique value another writer had changed | A target was only ever added | The newer image replaces it |
| A rejection took a later statement's effect away | Its rollback overwrote an image that was taken after it | Each late image records the verdicts that it reflects |
| A deleted row stayed | It was retained, although an earlier deletion had come to reach it | A deleted root is never retained |

**Wrong guess.** Indexing the prevented insert as a write would retain its row as a duplicate, so `Log::is_written` ignores it.

**Regressions.** A review found three. The first fix told guesses from the clock by their type, which missed a date argument and deleted a row by `now() > :deadline`.
A value now has a flag for that, which images store as a 2 in the byte of `is_predicted`. And an insert stayed hidden after a conflicting row had arrived and left again.
The scripts are `statement_misses_upserted_row_by_its_date.py`, `statement_deletes_row_by_device_clock.py` and `insert_vanishes_with_its_conflicting_row.py`.

**Cost.** While the log has a rejected write before such a statement, each checkpoint tests that write's rows again. Each checkpoint also iterates over the pending writes. Neither was measured.

**Open.** 1 of 100,000 histories still fails, seed 83,966. Late images are only in memory, so a restart forgets one whose cause has left the log.
If another writer deletes the row that an upsert conflicted with when it was made, the shown update stays until its verdict, as P3 requires. The histories leave that out.

**Tests.** Those histories, and `statement_misses_rows_restored_by_rejection.py`, from the independent test of the clients.
