# A restored device missed the rejection of a replay

**Found by** the deterministic simulation, with seed 53018180. The database is restored, a replay is rejected, the
device is restored to a time before that, and a sign-out or revocation erases its accepted write.

**Cause.** A device ignored a rejection of a write that it no longer had, unless it was replaying that write.

**Fix.** The store keeps a bit for each write that it has reported, and reports any other such rejection as `lost`. An
upgraded store knows that only for the writes after its last expired or rejected one, and ignores older ones as before.

**Tried.** Without that record, each dismissed report would return with every new epoch.

**Cost.** Up to one bit per write, until its stream expires.

**Test.** `restored_device_misses_rejection_of_replay.py`.
