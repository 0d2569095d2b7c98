# A second hold brought an unassigned job into a list

**Found by** the quick promise check, which a model ran with a workload that preferred pending rows.

**Symptom.** A job beyond the `LIMIT` was started, put on hold and unassigned. After the rejection of the start, another hold made it enter the list until the verdicts.

**Cause.** The second image came from the claimable jobs. It made the restored status unknown (`replay-rejected-claim-entered-a-new-membership.md`), and with it the status's age.
So the old technician escaped the rule that an old value admits no row if the replaced one is newer.

**Fix.** A forgotten value keeps the ordinal of the image that replaced it.

**Cost.** Eight bytes for each column of a replayed row.

**Test.** `second_hold_brings_no_unassigned_job_into_a_list`.
