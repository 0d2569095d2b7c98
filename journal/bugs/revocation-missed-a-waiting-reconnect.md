# A revocation missed a reconnect that was waiting

Found by the independent test of the fix for stalled encodings, by a model.

**How it showed.** A device received rows that were written 12 s after its revocation.

**Cause.** That fix made a reconnect wait for its old connection's transfers, after the access check and before its
session was listed.

**Fix.** The access and the shard are checked again once the session is listed.

**Cost.** Two lookups per connection; not measured.

**Tests.** `revoked_device_reads_after_stalled_reconnect.py`.
