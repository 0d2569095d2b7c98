# An edited note left at the second rejection on its job

**Found by** the quick promise check, which a model ran in a loop: 4 of 66 runs on 424d2eb9, at load averages of 50 to 130. An earlier run on 7671fcd had shown it too.

**Symptom.** A technician claims a job, adds a note, starts the job and edits the note. The claim is rejected, and the note stays for its writes.
Once its insert was confirmed, it left `my_open_job_notes` at the rejection of the start, although the edit had no verdict.

**Cause.** A write that repeats a rejected one changes nothing in its own image, so `may_rest_on_rejection` also tests the earlier rejected writes. It took
the start for a repetition of the claim. But the start assigns no technician, and the note had already outlasted the loss of that value.

**Fix.** An earlier write counts only if the newly rejected ones assign each column of the predicate that it assigned.

**Cost.** Such a note stays, marked as pending, until its own verdict.

**Test.** `edited_note_outlasts_the_rejected_start_of_a_job_whose_claim_was_rejected`.
