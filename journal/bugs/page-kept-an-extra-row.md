# A page kept an extra row after a write was confirmed

**Found by** the fleet's checker, in the workload `deliveries`. The fix of `edited-row-leaves-a-page.md` had caused it.

**Symptom.** A list with `LIMIT :page_size` had 11 rows for 10, and awaited confirmation without a pending write.

**Cause.** While a row has a predicted sort value, the page marks its last row as pending. The checkpoint that pushed that row out took
the mark for a write, and held the row. Nothing changed the row again, so nothing released it.

**Fix.** A page remembers which rows it has marked itself, and holds none of them.

**Cost.** None was measured. **Test.** `page_keeps_row_after_confirmation.py`.
