# The right to name a hash

A write that names a hash without having the file is checked by running a query. Eight independent tests had valid writes rejected as
`attachment_denied`, or waiting without a report. The query ran too early, had failed, was replaced, or was not among those that the device had named.
Only the chosen option was built.

| Option | Why not |
|---|---|
| The node signs each hash that it shows | It is the only option that survives the row's removal by another writer. It adds a signature per hash to every result, snapshot and digest, which views share among users, and no installed device has one. |
| Check inside the push's transaction | It sees the earlier writes without another commit. But the plans of queries are compiled in the node and run on the read pool, with its limits and row-level security. |
| Reply `Retry` after the earlier writes | Each such write would cost the device a backoff and a round trip. |
| Trust a replay's receipt | A receipt covers sequences, and not the arguments. |
| **Check, and before a denial commit the earlier writes and check again** | Chosen. A write that passes costs what it did. The database skips decided writes, so the node then submits the whole push. |

The commit also tells the node which writes are decided already, so a repeated push does not wait for a check that no longer matters.

Any query that the device could name is a safe candidate, because it runs under the token's claims. So the node may try the present version of a query, the
connection's other proofs and its subscriptions. Only a query that the device has named makes a write wait when it fails, unless it has named none.

Still open: if another writer removes the row from every query before the push, the write is rejected and reported.
