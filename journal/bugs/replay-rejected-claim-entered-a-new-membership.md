# A job whose claim a replay had rejected entered a new membership

**Found by** the promise check in CI, with three violations of `Membership`.

**Symptom.** A job was claimed and put on hold. The claim was accepted, lost in a restore, and rejected in its replay. The job was then started in a list that
was still from the lost history. After the confirmed file was deleted, the new lists showed the job and its task until the verdicts.

**Cause.** The replay combined two images: the restored status `unassigned` of the first, and the lost technician of the second. So the row seemed to be
missing from the membership only for its status, which the writes change.

**Fix.** Once a newer image adds a value, the restored values that a write has replaced are unknown. The membership that lacks the row then disproves it.

**Cost.** None expected: one more pass over an image's columns.

**Test.** `job_whose_claim_a_replay_rejects_enters_no_new_membership`.
