# A replay is rejected if its mutation has been retired since

**Found by** a later independent test of restores, by a model. The write is reported as `definition_retired`, with its
arguments.

**Cause.** A node runs no retired definition, whatever the receipt says.

**Fix.** None. The manual's procedure now keeps the old version until the devices have replayed.

**No fix is possible within the promises.** Take two histories: a version is retired as merely old, or because its writes damage data and
the restore is meant to remove them. The commands, the backup, the file of retirements and the devices are equal, so Muster runs the
replay in both or in neither. Running it would break the promise of `docs/operations.md` that a retired mutation's writes are rejected
as `definition_retired`. Step 2 of the procedure is how an operator states the other intention.

**Cost.** None: nothing changed.

**Test.** `replay_of_retired_mutation_is_rejected.py`, which is expected to fail.
