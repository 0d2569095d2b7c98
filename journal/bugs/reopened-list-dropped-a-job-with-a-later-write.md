# A reopened list dropped a job that had a later write

**Found by** the quick promise check, which a model ran in a loop: 1 of 66 runs on 424d2eb9.

**Symptom.** A list showed a pending job and was closed. The job was accepted and reassigned, and the technician started it in another list.
When the first list was opened again, it lacked the job until it synchronized, although the start had no verdict.

**Cause.** A reopened query replays the log as it was at the closing, but with the device's present data. That data disproved the job, and the replay did not see the start that keeps it.

**Fix.** In the replay, an undecided write that was made after the closing also keeps its row.

**Cost.** None expected: one more lookup for each retained row of a replay.

**Test.** `reopened_list_keeps_an_admitted_job_that_was_started_while_it_was_closed`.
