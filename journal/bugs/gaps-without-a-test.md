# Gaps of 0.5.0 that have no test

The authors of the fixes found these by reading, or left them from earlier lists. Each still needs a reproducer.

| Area | Gap |
|---|---|
| Dependent writes | While a write from before a device's restart is pending, a reported rejection counts if it is newer than [that write's basis](last-received-change-counted-as-unseen.md). A `DO NOTHING` that finds its row can reject contested edits of other rows. |
| Access | [A prefilter](../prefilters.md#what-remains) can admit another tenant's row beside a recursive query, and the time of a second run can show that the first has failed. |
| Re-executed queries | A pending edit is not shown if its key comes through a join or a cast. |
| Display | A count can differ from its list until the verdict. A restart forgets the bound of a hold, and late targets of over 2 MB. |
| Shards | Shared tables are compared once. A move does not check a text key that a function computes from a sequence. A `setval` under a name that is built at run time escapes the migration check. The upgrade from 0.4.0 indexes `write_effects` while pushes wait, which took 0.26 s per million cached rows. |
| Stores and SDKs | A conversion does not release the reserve on a full native disk. A crash between `VACUUM` and the update of the schema's copy, followed by damage to the schema, leaves pending writes unreadable. Node.js 22 may notice a refused connection only at the dial timeout. |
