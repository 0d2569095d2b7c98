# The last change that a device had received counted as unseen

**Found by** an independent test, by a model. The outside check found the same for a re-executed result after a restart.

**How it showed.** A device showed another writer's edit for any length of time. After one unrelated conflict, its own edit of that row was `dependency_rejected`.

**Cause.** A write's basis was the position of a checkpoint, which a node sends only for a change, and the server takes the last clock mark before it.
An unchanged large set held the basis back in the same way. The complete position of a re-executed result was only in memory.

**Fix.** A confirmation has the node's position, and each membership stores the LSN up to which it lacks no commit. A large set and a lagging
re-executed result have only a time, and get the last position that had arrived before it.

| Considered | Why not |
|---|---|
| Another checkpoint after the next mark | It moves the position that a restore compares, and syncs the store. |
| The commit time of the position's own transaction | Commit times are not in the order of LSNs, so an unseen version could pass. |
| A new message | A node cannot tell which devices would decode it. |

**Cost.** About 14 bytes in each confirmation, which an idle connection gets every 2 s. The SDK of 0.4.0 ignores them, and keeps the bug.

**What remains.** While a write from before a restart is pending, the server finds the rejections that were not shown by the time of the basis.
So one that was reported in the last seconds before that basis counts too. The outside check allows exactly those.

**Test.** `shown_change_cases.py`
