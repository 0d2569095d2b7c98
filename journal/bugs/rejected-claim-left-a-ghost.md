# A part of a job whose claim was rejected stayed in the list of open jobs' parts

**Found by** the fleet's checker, once in 715,722 results of `storm_faults.toml` under heavy load. That record is gone. I derived this history from the
checker's message, and it gives the same symptom in the same query, but nothing proves that it is the one that occurred.

**Symptom.** A technician claims a job, starts it, logs a part and puts the job on hold. Someone else has claimed it first. With one checkpoint after the claim's verdict and
one after the part's, the part stayed in `my_open_job_part_usage` until the last write to the job was decided. Only a slow node splits a backlog like that.

**Cause.** No list selects the claimable job's technician, and the pending hold assigns its status, so nothing disproves the row. It rightly outlasted the rejection as a pending
insert. After its own verdict it stayed because the hold "may make it match".

**Fix.** A row that was never a member, and has no write of its own, leaves if a rejected write had admitted it and no remaining write does. The log still has that rejection, because
the later writes' images need it, so nothing more is stored.

My first version ignored that a later write can replace the rejected value, and that the restored image can still match. Each made a row flicker in the next sweep.

The promise check found a similar ghost in a list that was behind: a task stayed without its job if the writes to both were rejected. The rejected write to the job now lets the task's last known
link remove it (`task_leaves_a_lagging_list_with_its_job_when_the_writes_to_both_are_rejected`).

**Cost.** If the job was the technician's all along, in a status that no list has, the part leaves and returns. That is the conflict of a rejection in `../overlay-conflicts.md`.

**Test.** `accepted_rows_of_a_job_whose_claim_is_rejected_leave_with_their_verdicts` tries every placement of the checkpoints.
