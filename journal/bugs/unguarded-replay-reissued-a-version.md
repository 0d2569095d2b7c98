# A replay without a guard reissued the version of a lost edit

Found by the independent review of the version check, by a model.

**How it showed.** A stale pending edit silently overwrote another device's confirmed write.

**Cause.** Every version that a replay had written counted as known. With a lost edit missing, an increment gives a lower
number than it first did, which another device has seen with other content.

**Fix.** A replay records each number that it has changed without equating the old value with an argument, or assigning
an argument. Such a version is in doubt for every other device.

**Tried.** Comparing the replay's first time with the pending write's position is unsound: a form can hold a version that
is older than the lists. The exact test needs the first result in the receipt, and so a recorded effect for every plain
increment. That takes those writes out of set-based statements, and was not built.

**Cost.** One statement per replay. Another device's pending edit is also rejected, and reported, if no edit was lost.

**Tests.** `replay_reissues_version_of_lost_edit.py`. `unguarded_replay_rejects_other_devices_edit.py` is expected to fail.
