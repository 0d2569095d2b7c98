# A row left and returned although the verdict followed within 50 ms

**Found by** the review of the checks, by a model (`check-review.md`), with the scenario `briefly_delayed_claim`.

**Symptom.** A device claims a patient, and another writer moves one of its doses to that patient. The dose left the list, and came
back with the claim's verdict.

**Cause.** A checkpoint was applied at once. The device cannot tell this row from a reassigned one (`overlay-conflicts.md`), so it let it leave.

**Fix.** A checkpoint stays staged until the writes that were pushable at its arrival are decided, for at most 1 s. Each further such checkpoint
starts that second again, up to 2 s in all. Meanwhile the device shows the older membership plus its writes, which is right in both histories.
A checkpoint waits if it deletes an entry of a written join, subquery or window, if it changes a query with a pending write to a hashed table or
of a form that the device cannot predict, or if it rejects a write that a later one may make up for.

My first rule made every rejection wait for any later write to the same table. A keyed write to another row cannot bring a row back into a
plain list, and an existing test showed the needless delay.

The fleet's test of the fault `skip-hold` relied on a checkpoint that preceded its verdicts by chance. It now delays them with a lock.

**Cost.** While a write waits for longer, removals and rejections of such queries are shown up to 2 s later. A device that never stops writing can
reach the 2 s, and the checkpoint that arrives just then does not wait. The confirmations of large sets do not wait.

**Tests.** `staging.rs` in `crates/device/tests/device`, and `cargo xtask check-promises scenarios briefly_delayed_claim`.
