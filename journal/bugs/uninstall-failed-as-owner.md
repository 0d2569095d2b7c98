# Removal failed under the role that deploys

Found by the independent test of operations, by a model.

**How it showed.** `muster uninstall` failed as the tables' owner, which the manual does not give `REPLICATION`, even
when no slot was left.

**Cause.** PostgreSQL checks that attribute before it looks for the slot.

**Fix.** Only an existing slot is dropped. If the role may not drop it, the error has the statement for the nodes' role.

**Cost.** None.

**Tests.** `uninstall_needs_the_replication_attribute_only_for_a_remaining_slot`.
