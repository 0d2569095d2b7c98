# A guard on a generated column had no dependency

**Found by:** a lead of the independent test of pushes, by a model.

**Symptom:** With a guard on a column that is generated from the revision, the edit after a rejected one overwrote another writer.

**Cause:** Only the columns in the SET list counted as assigned.

**Fix:** A plan lists the generated columns that read an updated one. Its id does not cover them.

**Cost:** A write that was made with a catalog of an earlier release lacks the list until the device makes another of that definition with a new catalog and opens its store again.

**Tests:** `guarded_backlogs_match_model.py`.
