# Recorded claims reveal another tenant's values

**Found by** the independent test of access, by a model.

**How it showed.** A device wrote under an unsigned token of another tenant, and pushed with its own. The verdict told
whether that tenant had a value.

**Cause.** The trial ran under whatever claims the device had recorded.

**Fix.** Nodes record the claims of each connection in `muster.claim_sets`. A trial runs only under claims that one token of
the subject has had, and any other change rejects the write as `claims_changed`.

**Failed attempt.** That record alone rejected valid writes under a token that a device had got and replaced while offline,
which an existing test showed. A device now also sends the earlier token if it has it in memory.

**Options that were dropped.** Storing the old token on the device puts a credential on its disk. A node's signature would
not reach devices of protocol 1 and 2, whose promotions would then reject writes.

**Limits.** Writes that are pending at the upgrade have no such record. So for 30 days after an upgrade, a subject's claims
count as proven during its first ten minutes. Claims that a device had only while offline, or only on another shard, are
not proven after it restarts, or with an SDK of 5416902.

**Cost.** One statement per connection, and up to 17 rows per device.

**Test.** The script `recorded_claims_reveal_other_tenant`. `recorded_claims_are_trusted_after_upgrade` is expected to fail:
a node has no record that tells a forged claim from one that was valid before the upgrade, and refusing both rejects valid
pending writes.
