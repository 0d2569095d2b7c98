# A pending upsert keeps updating a row that another writer has deleted

**Found by** a review of the overlay, by a model. It is open.

**Symptom.** The deleted row stays, marked as pending, and the row that the upsert will insert is missing until the verdict. The result awaits confirmation.

**Cause.** An upsert is resolved again when its conflicting row arrives with other values, but not when that row leaves.

**Tried.** Treating every conflicting row that no membership has as deleted makes the test pass. It was not kept: a row is also missing when it has only left a list, or when its list is closed.
By reading, the upsert would then show a second row with the same unique value, with no other writer involved. Only a list of the whole table can prove the deletion.

**Test.** `upsert_inserts_its_row_when_another_writer_deletes_the_conflicting_one` is expected to fail.
