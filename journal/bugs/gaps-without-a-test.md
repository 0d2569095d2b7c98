# Gaps of 0.5.0 that have no test

The authors of the fixes found these by reading, or left them from earlier lists. Each still needs a reproducer.

| Area | Gap |
|---|---|
| Dependent writes | After a link breaks between a commit and its verdicts, a write in doubt can be [rejected over its own device's update](omitted-checks-reject-later-write.md) with a trigger. An insert between the trace and the run can defeat an ordering guard whose index has an expression or is not a B-tree. While a write from before a device's restart is pending, a reported rejection counts if it is newer than [that write's basis](last-received-change-counted-as-unseen.md). The check of a table over 32 MB rejects its write after 3 s. A `DO NOTHING` that finds its row can reject contested edits of other rows. |
| Access | A definition that only a catalog of 0.3.0 has is not checked for a JSON key that its device chooses. A token with `alg: Ed25519` is refused. |
| Re-executed queries | A pending edit is not shown if its key comes through a join or a cast. |
| Display | A count can differ from its list until the verdict. A restart forgets the bound of a hold, and late targets of over 2 MB. |
| Shards | Shared tables are compared once. A move does not check a text key that a function computes from a sequence. Two concurrent deployments do not see each other's decisions. A `setval` under a name that is built at run time escapes the migration check. |
| Stores | In a browser and in Node.js, damage to a table of `STORE-attachments` can lose the unsent files. |
