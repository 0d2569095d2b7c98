# A restore brought back an undone revocation, and the device erased its writes

**Found by** the independent test of the operator's tools, by a model. Five confirmed writes were gone from the database
and the device.

**Cause.** The declaration only added revocations, and a node enforced whatever the backup had.

**Fix.** The declaration refuses while the database has a revocation that the file lacks. Deleting those would let a
stale file readmit a subject. A node that saw the revocation undone refuses the device without telling it to erase
anything.

**Tried.** The first fix exempted `--no-revocations`. A later independent test showed that the manual leads an operator
with an empty list to that option, so it now stands for an empty list (`restore_without_revocations_erases_writes.py`).

**Cost.** One more step for the operator in that case.

**Test.** `restore_reinstates_undone_revocation.py`, and `undone_revocation_that_a_restore_brings_back_erases_no_write`.
