# The caveats of release 5416902

A model listed 59 caveats in that release's manual, and I sorted them by reading. A caveat is in several rows if its parts differ.

| State | Caveats |
|---|---|
| Fixed: see [`bugs`](bugs) | A failed web write that may be saved. A slow WebSocket message that looks dead. Guards on other columns than the key. Triggers that escape `claims_changed`. Kotlin's NaN, distant years and independent flows. Rust's event feed. One damaged page. A restored shard that lists a moved key. |
| Narrowed; the rest is a [known issue](../README.md#known-issues) | Rows that leave and return, and the rare histories. Ghosts in a used-up window. Writes to tables with hashed keys. Statements on many rows. Queries behind a rejection. Rows beyond a `LIMIT`. Replays that are `superseded` in doubt. Revocations after a restore. Identifiers without foreign keys. |
| A known issue, unchanged | DDL without event triggers. An old disk that wins an election. A restore of both database and device. Spare rows of a ranking. |
| Follows from what a device can know | A reassigned row stays for its pending write. An undecidable row stays out. A `loading` query has no rows. Guards, triggers, calls and the clock are not predicted. Old images admit rows. Used-up spare rows shorten a list. Derived queries under a linguistic collation. |
| Follows from the network, the hardware or the browser | A list that stays behind alone. Transfers of over 30 s. Eviction of a web store. A lost device disk. Durability without a standby. A disk that is too full for both writes and sets, or more damaged than parity can repair. |
| Follows from PostgreSQL | Decoding a bulk transaction. Creating a slot beside an open writer. `max_slot_wal_keep_size`. Functions that are falsely immutable. `full_page_writes`, which is safely off on some file systems, and a node cannot tell which. |
| Follows from P1 or from the access rules | A waiting write blocks later ones. Writes wait for a declared restore. A database adopted without its schema. Rejections that must be kept. Retiring or keeping old definitions. Rows omitted in a shard move. Every shard must answer at a change of key. Changed claims hide lists. Suspended definitions. |
| A stated limit with a clear error or status | The size of lists. Arrays with several dimensions. The minute of `now()`. |
| The stated threat model | Functions and views are not checked. Copied tokens and unencrypted stores. What a rejection reveals. Data in snapshots and Muster's tables. `muster.relays` and `admin_listen`. |
| Not measured or not run | The whole storm, and staleness after every node restarts in it. The fault matrix of that release. Android, iOS, Safari and hosted databases. |
