# A failover undid operators' commands that had reported success

**Found by** the independent test of pushes, by a model.

**Cause.** The commands inherited the database's `synchronous_commit = local`.

**Fix.** Their connections and every schema change set it to `on`. A repeated `muster revoke` writes too, because one
that changed nothing would not wait for the standbys.

**Cost.** The commands block while no synchronous standby is reachable.

**Test.** `operator_commands_lost_in_failover.py`.
