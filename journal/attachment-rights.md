# The right to name a hash

A write that names a hash without having the file is checked by running a query. Eight independent tests had valid writes rejected as
`attachment_denied`, or waiting without a report. The query ran too early, had failed, was replaced, or was not among those that the device had named.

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

## An attempt with signed grants

A prototype of 58 lines was built and removed. A device asked for a grant for each hash of its lists, as a `Download` with a reserved index. The node ran
the query and returned a MAC of the hash and the subject, which a later write sent as its proof. Earlier nodes would ignore both. The grants were only in memory.

| The device shows | Grants | Writes that name a hash whose row is then deleted |
|---|---|---|
| A list of 1 hash | 1 | Applied, and `removed_row_rejects_write_naming_hash.py` holds |
| A list of 1,000 | 1,000 queries, over 3.5 s | 20 of 20 applied |
| A large set of 5,000 | None | 20 of 20 rejected |

Those are single runs on a busy machine. Every device pays a query per hash that it is shown, from its subject's rate of subscriptions, although
few ever name a file that they have not downloaded. A device that goes offline before a grant arrives still has its write rejected, and a set of
millions of rows cannot get grants at all. A request per query would lower the cost, but leave both gaps.
