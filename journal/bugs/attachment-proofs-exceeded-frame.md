# The proofs of a backlog exceeded the frame

**Found by** an independent test, by a model.

**How it showed.** With 500 writes that named hashes of a query with 17 kB of arguments, the device never synced again.

**Cause.** Each proof had a copy of the arguments, on the wire and in the node.

**Fix.** A frame has at most 1 MB of repeated queries. The node keeps each query once, and tries all for a hash without its own.

**Cost.** A node of 0.4.0 rejects the writes whose proofs were omitted, so nodes are upgraded first. [Distinct queries](distinct-proofs-exceeded-frame.md)
needed another fix.

**Test.** `attachment_proofs_exceed_frame.py`.
