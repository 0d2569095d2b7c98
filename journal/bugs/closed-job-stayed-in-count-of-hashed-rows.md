# A closed job stayed in a count of rows with hashed keys

**Found by** an independent test, by a model.

**How it showed.** One offline write closed a job. It stayed in `SELECT j.id, count(*) FROM jobs j JOIN tasks t ... GROUP BY j.id`, with its whole count.

**Cause.** The proof that removes a member ran on the real tables, where no row has a hashed key. Only another list with the tasks' links could supply it.

**Fix.** The entry's own partner proves it, unless a pending write may give a hashed row another link (`is_removed_by_partner`).

**Test.** `closed_parent_stays_in_count.py`.
