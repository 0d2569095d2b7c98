# A loaded dump failed a query with compiled policies

**Found by** the independent review of the fixes for restores, by a model.

**Cause.** A catalog has a hash of the policies' text, and PostgreSQL prints `IN` on a varchar, or `BETWEEN`,
differently after it has parsed its own dump.

**Fix.** The upgrade and each deployment record the texts. If the hash differs, a node substitutes each recorded text
that has the same plan as a present one, and compares again. So deployed catalogs need no change.

**Cost.** A dump that was taken before the upgrade has no recorded texts, and still needs a deployment.

**Test.** `dump_restore_fails_policy_query.py`.
