# A pending insert enters a changed query only at a restart

**Found by** the independent test of the device's fixes, by a model. The script holds on 5416902.

**Symptom.** An update turns a composed query into a join while an insert is blocked. The `current` join lacks the insert
and awaits confirmation. A restart shows it.

**Open.** The cause is not traced, and no fix was tried. The row is probably not decided again when the earlier version's
parts stop being evidence.

**Test.** `pending_insert_enters_only_at_restart.py` is expected to fail.
