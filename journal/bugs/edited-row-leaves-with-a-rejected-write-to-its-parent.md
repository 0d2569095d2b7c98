# An edited row leaves when a write to its parent is rejected

**Found by** the promise check, with one exemption removed (`../check-exemptions.md`).

**Symptom.** A technician starts a job and completes its task, and the office takes the job away. The task leaves with the rejection of the start, before its own verdict.

**Cause.** By reading: another list shows that the job's status fails the condition, and the rollback changes that column. `find_reason` takes that for a removal by the
device itself, although the row would not match with the rejected write either.

**Open.** No fix was tried. A rollback should not count against a former member that has an undecided write.

**Test.** `edited_task_stays_when_the_start_of_its_unassigned_job_is_rejected` is expected to fail.
