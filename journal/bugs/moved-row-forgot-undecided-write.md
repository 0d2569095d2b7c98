# A moved row forgot an undecided write

**Found by** an independent test, by a model.

**How it showed.** An update without a key made job 1's total unknown. One of its tasks then moved to job 2, whose total was wrong and marked as exact.

**Cause.** The unknown rows kept the `job_id` of the statement's condition.

**Fix.** A value of the condition is unknown once another write assigns that column.

**Cost.** Every total is then unknown, and not only those of the two jobs.

**Test.** `moved_row_forgets_undecided_write_in_total.py`.
