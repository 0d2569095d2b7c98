# An upsert was hidden after a rejected deletion

**Found by** the independent test of recorded histories, by a model.

**Symptom.** A list was closed while a deletion was rejected. Opened offline, it did not show an upsert of the same key.

**Cause.** A query that is behind a rejection omits the row until a newer position has it, whatever later writes do.

**Fix.** The later writes are applied both to a missing row and to one with unknown values. If the row passes the filter in both cases, it is shown.

**Open.** Without such a write or newer data, no device can tell whether the row still exists: see "Rejections" in `docs/display-rules.md`.

**Cost.** None was measured. **Test.** `upsert_after_rejected_delete.py`.
