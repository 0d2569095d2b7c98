# An undo left a row beyond the limit

**Found by** the random histories, in a sweep of 40,000.

**How it showed.** A write made room in a `LIMIT` list for a pending row. After its undo, that row stayed as one too many.

**Cause.** The row moved up without a new decision, so nothing recorded that the store had lacked it.

**Fix.** A write records the rows that it moves up (`record_uncut_roots`).

**Test.** The five scripts `undo_cuts_*_that_its_write_had_moved_up`.
