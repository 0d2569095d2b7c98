# A hash was checked before the device's earlier writes

**Found by** an independent test, by a model.

**How it showed.** A form with its unchanged hash was rejected as `attachment_denied` after an offline write had moved its row, and so
was a confirmed write in a replay.

**Cause.** All checks of a push ran before any of its writes.

**Fix.** A write is denied only by a check that follows the commit of all earlier ones ([decision](../attachment-rights.md)).

**Cost.** One more push to the database for each write whose first check fails.

**Test.** `offline_edit_naming_hash_is_denied.py`, `replay_naming_hash_is_denied.py`.
