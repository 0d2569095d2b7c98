# A replay is rejected if its mutation has been retired since

**Found by** a later independent test of restores, by a model. The write is reported as `definition_retired`, with its
arguments.

**Cause.** A node runs no retired definition, whatever the receipt says.

**Fix.** None. The manual's procedure now keeps the old version until the devices have replayed.

**Tried.** I considered running it for a valid receipt, and did not build it. A receipt does not name its definition, so
a device could run an unsafe one. Retiring is also how an operator keeps the writes of a bad release out of the restored
database. Both intentions leave the same database, file and devices, so only a new option could tell them apart, and
the reported rejection is the safe default.

**Cost.** None: nothing changed.

**Test.** `replay_of_retired_mutation_is_rejected.py`, which is expected to fail.
