# An expected failure passed by a race

Found by CI, on PostgreSQL 18; traced, by a model.

**How it showed.** `node_with_an_empty_disk_refuses_a_revocation_that_a_restore_has_lost` did not fail, so CI did.

**Cause.** The test left its node running during the restore. If that node reconnected before the test wiped it, it
recorded the revocation in `muster.lost_revocations`, and the empty node rightly enforced it.

**Fix.** The test ends the node before the restore, and waits until the new one has read the revocations.

**Cost.** None.

**Tests.** The test itself.
