# A second restore did not withdraw a report after a sign-out

**Found by** the independent test of the operator's tools, by a model.

**Cause.** The flag that allows a withdrawal was on the mutation, which a sign-out deletes.

**Fix.** The report has the flag too.

**Cost.** A migration of the device's queue file.

**Test.** `second_restore_keeps_rejection_of_applied_write.py`.
