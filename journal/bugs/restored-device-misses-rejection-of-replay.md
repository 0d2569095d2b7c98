# A restored device misses the rejection of a replay

**Found by** the deterministic simulation, with seed 53018180. The database is restored, a replay is rejected, the
device is restored to a time before that, and a sign-out or revocation erases its accepted write.

**Cause.** A device ignores a rejection of a write that it no longer has, unless it is replaying that write.

**Fix.** None.

**Tried.** I considered reporting every such rejection, and did not build it. The store is the same as after a report
that the application has dismissed, so each dismissed report would return with every new epoch. A fix needs a record of
dismissed reports, which existing stores lack.

**Test.** `restored_device_misses_rejection_of_replay.py`, which is expected to fail.
