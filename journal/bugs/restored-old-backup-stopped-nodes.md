# Running nodes refused every device after the restore of a backup of 5416902

**Found by** an independent test of upgrades, by a model, as a lead: no device had a `blocked_write`.

**Cause.** A node migrated only at its start. Until a deployment it had no change stream, so no device learned that its writes were missing.

**Fix.** A running node migrates too, once the event triggers show that no dump is still loading.

A second lead, that deletes which 5416902 confirmed are then `superseded`, did not repeat. The tests replay deletes by key, of a range,
of a missing row, and after an insert and an edit.

**Cost.** An operator who returns to 5416902 by a restore must stop the nodes first.

**Test.** `released_backup_under_running_node.py` and `released_dump_under_running_node.py`.
