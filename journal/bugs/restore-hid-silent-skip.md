# A write from a lost history recorded no skip

Found by an independent test, by a model. After a restore, a pending edit was silently skipped, and the next one overwrote a version of the backup that the device had not shown. 0.4.0 has it.

**Cause.** A write under the rule of restores was never observed. A takeover of a device by another shard also dropped its possible skips.

**Fix.** It is observed like any other, and a takeover passes the skips on. A replay has no basis, so it records only that its code has left a table unchanged.

**Test.** `restore_hides_silent_skip_cases.py`. The takeover has none of its own: it calls the functions that `key_move_forgets_possible_skip.py` tests.
