# An edited task left with a rejected start that had admitted nothing

**Found by** the quick promise check, which a model ran with a workload that preferred pending rows.

**Symptom.** A large set showed that a job was unassigned, while the lists were behind. The technician started the job and completed a task. The task left at the rejection of the start, before its own verdict.

**Cause.** In its image, the start changed the status from `unassigned` to one that passes the filter, so it counted as the cause of the task. That image also had no technician, so the job failed the filter anyway.

**Fix.** A write to a partner or witness that fails its filter in an unwritten column is no cause of a former member or of a pending insert.

Another such run lost an edited note when the closing of its job and a hold after it were both rejected. The hold's image had the status `closed`. A write that only reverses a rejected one is no cause either.

**Cost.** None expected. Both are tested only at a rejection.

**Tests.** `edited_task_stays_when_a_start_that_saw_its_job_unassigned_is_rejected`, `edited_note_stays_when_the_closing_and_the_reopening_of_its_job_are_rejected`.
