# A restart applies a keyless write to an outdated copy

**Found by** an independent test, by a model.

**How it shows.** After a restart, a row vanished from a list if that list was opened before another one with a newer copy of the row.

**Cause.** Each membership was searched for the targets of pending statements as soon as it was loaded, before the newer ones.

**Fix.** The search waits for the first result, by which the device has loaded every stored query that is at least as new.

**Cost.** None.

**Test.** `restart_applies_keyless_write_to_outdated_copy.py`.
