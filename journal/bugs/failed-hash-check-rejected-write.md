# A check of a hash that could not run rejected the write, or hid its wait

**Found by** an independent test, by a model.

**How it showed.** A renamed column gave `attachment_denied`. Under a lock, earlier writes waited too, and no write was the
`blocked_write`.

**Cause.** A failed query counted as one without the row, and a timeout refused the whole push.

**Fix.** The earlier writes commit, and this one waits as `attachment_unchecked`.

**Cost.** A query that fails for good blocks the write until it is repaired or the write is discarded.

**Test.** `failing_query_rejects_write_naming_hash.py`, `lock_hides_wait_of_write_naming_hash.py`.
