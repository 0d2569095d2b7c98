# A node ignored `muster revoke` after a read-only period

**Found by** the independent test of the database, by a model. A revoked device kept reading and writing.

**Cause.** The control connection was replaced only after a timeout, so one that was opened while the database was
read-only stayed so. Reading the revocations called `get_epoch`, which writes.

**Fix.** Any error replaces the connection, and the read writes only in a new epoch. A node that follows the stream and
has not read the revocations for 10 s serves nobody.

**Cost.** A node whose control statements fail for 10 s disconnects its devices.

**Test.** `revocation_after_read_only_period.py`, and
`node_that_cannot_read_the_revocations_stops_serving_until_it_can`.
