# A node read its revocations from a deposed primary

Found by the independent test of the core, by a model.

**How it showed.** After a failover that left the old primary running, a loss of the new one for 3 s made the node
ignore `muster revoke` from then on.

**Cause.** The control connections took whichever primary answered, and looked again only when the stream's epoch
changed.

**Fix.** They connect to the server that the change stream follows, and are reopened when it follows another.

**Cost.** None.

**Tests.** `node_returns_to_deposed_primary.py`.
