# An edited row left when a write to its parent was rejected

**Found by** the promise check, with one exemption removed (`../check-exemptions.md`).

**Symptom.** A technician starts a job and completes its task, and the office takes the job away. The task left with the rejection of the start, before its own verdict.

**Cause.** Another list shows that the job's status fails the condition, and the rollback changes that column. `find_reason` took that for a removal by the
device itself, although the start had not brought the row in.

**Fix.** `admission.rs` tests a write on the image that it stored: did it change a condition in the direction that adds rows? If no rejected write did, the rollback
only reveals another writer's change, and that removes no row with an undecided write. I first meant to ask whether the row would match with the rejected write. The
device cannot tell that if no list selects the job's technician.

The first run without the exemption found a second case, once in 146,997 results. A list was closed during the rejection, and omitted a pending note when it was opened again.
Such a row now counts as shown if the rejected writes changed no condition.

Judging each write alone was wrong in four ways, which the promise check and the independent test of these fixes found:

| History | Correction | Test |
|---|---|---|
| The claim of another job is rejected in the same checkpoint | Only the rows that the last known links reach count | `retained_task_stays_when_the_claim_of_another_job_is_rejected_too` |
| Two decrements admit a row together | A change of a condition that stays false may admit | `row_stays_after_rejection_of_partial_admission.py` |
| A later write copies the rejected value | A value of the condition that is computed again counts | `row_stays_after_copied_value_is_rejected.py` |
| A job is started twice, so the second image shows no change | The earlier rejections whose values that image has count too | `row_stays_after_repeated_write_is_rejected.py` |

**Cost.** None expected: the test runs only at a rejection, and when a query is opened behind one.

**Tests.** `edited_task_stays_when_the_start_of_its_unassigned_job_is_rejected` and
`written_rows_stay_if_their_lists_are_closed_while_a_write_to_their_job_is_rejected`.
