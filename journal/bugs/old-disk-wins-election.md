# A database server with an old disk can win an election

**Found by** a fault test, which lost a confirmed commit ([local clusters](../local-clusters.md)).

**Cause.** Patroni trusts the disk that it finds, and then rewinds the servers that have the commit.

**Fix.** None, and none was built. Muster takes no part in the election, so a node could only refuse to serve afterwards.
To devices it is a restore: those with lost writes wait and raise the alert, and replay after `muster restore`.

**Test.** `a_primary_with_an_old_disk_is_not_served_without_the_confirmed_writes`, which is expected to fail. It restarts
the primary with an old disk, and runs no Patroni.
