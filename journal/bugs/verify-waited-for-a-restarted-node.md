# `muster verify` waited an hour for a node that had restarted

Found by an independent test, by a model.

**How it showed.** A node was killed and restarted during `muster verify`, which then printed nothing until its timeout.

**Cause.** The dead process's empty reply kept the new one, with the same URL, from claiming the request.

**Fix.** Each poll completes with an error the URL's empty replies that no task of this process works on. That also
covers a reply that could not be written.

**Cost.** Not measured; it adds work only to the poll for requests.

**Test.** `verify_waits_for_restarted_node.py`.
