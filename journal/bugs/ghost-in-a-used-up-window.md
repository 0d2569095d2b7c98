# A reassigned row stayed in a list whose spare rows were used up

**Found by** the review of the checks, by a model (`check-review.md`).

**Symptom.** With more pending removals than spare rows, a reassigned row stayed if other rows had also pushed it out of the window. A row that
another writer moved to just beyond the window left and returned.

**Cause.** The membership ended before the limit, and the device cannot tell why a row is missing beyond that end.

**Fix.** Before it stores a changed membership that is not exhaustive, the device counts the members that its undecided writes remove, move back
or put in doubt. If those are over half of the spare rows, it drops that membership, and subscribes to a window with at least twice as many spare rows. A connection
that starts without removals has the ordinary window again.

| How to ask | Outcome |
|---|---|
| A field in `Subscription` | It needs a new protocol version, which nodes of 5416902 refuse |
| An id derived from the query's | Chosen. An old node answers `UnknownDefinition`, and the device falls back. The view keeps the query's id, so hashed keys stay equal |
| At every reconnect with a backlog | Most backlogs are decided before the first checkpoint is stored, and a larger window has no warm view |

**What stays impossible.** A query with `-- spare rows:`, or without a restricting claim, may reveal no further row. A member that is pushed out and one that is
also reassigned then look the same, so it stays, marked as pending, in a result that is incomplete. `a_reassigned_row_leaves_a_used_up_window_that_cannot_grow` is expected to fail.

**Cost.** Such a list is `stale` for a round trip and a fetch, and the node has one more view. Only removals that the device can name are counted.

**Tests.** `windows.rs` in `crates/device/tests/device`, and `used_up_window.py`. The nodes of the deterministic simulation refuse larger windows.
