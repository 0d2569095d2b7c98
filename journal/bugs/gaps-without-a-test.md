# Gaps of 0.5.0 that have no test

The authors of the fixes found these by reading, or left them from earlier lists. Each still needs a reproducer.

| Area | Gap |
|---|---|
| Dependent writes | An insert between the trace and the run can defeat an ordering guard. After a device's restart, a re-executed result has no basis until the next checkpoint. The check of a table over 32 MB rejects its write after 3 s. A `DO NOTHING` that finds its row can reject contested edits of other rows. |
| Access | After a restore with empty node directories, a revoked subject is served until `muster restore --revocations`. Definitions that only a catalog of 0.3.0 has are not checked for the new kinds of leak. A token with `alg: Ed25519` is refused. |
| Re-executed queries | A declaration that omits a function's table leaves a result outdated. A pending edit is not shown if its key comes through a join or a cast. |
| Display | A count can differ from its list until the verdict. Kotlin and Swift do not expire `current` on a read. A restart forgets the bound of a hold, and late targets of over 2 MB. |
| Shards | A copied or restored shard keeps only devices off a key, and not plain SQL. Shared tables are compared once. Sequences that only functions use are not checked. Two concurrent deployments do not see each other's decisions. A `setval` under a name that is built at run time escapes the migration check. |
| Attachments | Over 8 MB of distinct proofs in one backlog exceed the frame. `fence` and `assign` copy no files. |
| Stores | An opening with a new key and no token encrypts another user's plain store. `STORE-confirmed` is deleted if it fails to open twice. |
