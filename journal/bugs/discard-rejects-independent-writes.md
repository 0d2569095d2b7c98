# A discard rejected independent writes

**Found by:** the independent test of pushes, by a model.

**Symptom:** After one write was discarded, five later writes that did not need it were `dependency_rejected`.

**Cause:** A discard was pushed without its definition and arguments, so a trial took it for a write of every column of every row.

**Fix:** Protocol 3 has `DiscardCall`, and the rejection records the call. Arguments above 4 kB are sent as NULL, so a discard stays small. Taking an unknown discard for an update of other columns than the key was dropped, because it may be an insert.

**Cost:** The arguments of a discarded write reach `muster.rejections`, as those of any other rejection do. Devices of earlier releases still send the bare discard.

**Tests:** `discard_rejects_independent_writes.py`.
