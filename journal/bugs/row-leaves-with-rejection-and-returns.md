# A row leaves with a rejection and returns with a later verdict

**Found by** a review of the manual, by a model.

**How it shows.** A claim was rejected while an edit of that job was pending. If the edit's verdict took over 2 s, the job left, and returned with it.

**Cause.** A checkpoint waited at most 2 s for verdicts that could bring a row back.

**Fix.** The rejection of an update waits [up to 20 s](rejection-held-lists-for-whole-backlog.md) for the writes to its row that are pending by then. Waiting only if the update may have admitted the row missed the filters of derived queries. It is still open if one of those is blocked, is pushed only after the rejection is stored, or writes another row. Waiting for a blocked write would keep every list `stale`, with its reassigned rows, for hours. A rollback for each query alone would have to delay the report too, and was not built. Nor was keeping only the row: it would show the rejected claim for as long as the edit is blocked, against the rule for rollbacks.

**Cost.** All lists are `stale` during such a wait.

**Test.** `a_rejected_claim_waits_for_the_late_verdict_on_an_edit_of_its_job`, and `job_of_a_rejected_claim_stays_while_its_edit_is_blocked`, which is expected to fail.
