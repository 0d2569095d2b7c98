# One damaged sector of the attachments stopped all synchronization

**Found by** an independent test, by a model.

**How it showed.** After a change of claims, each connection ended at its `Welcome`.

**Cause.** The erasure of cached files failed, and that counted as a failure of the connection.

**Fix.** An erasure that meets damage empties the database and keeps the writes' records, if the table or its index shows no only copy.
Otherwise it reports the damage, and synchronization continues.

**Cost.** In the second case, cached files outlast the change of claims. Signing out still fails then.

**Test.** `damaged_attachment_file_stops_sync.py`.
