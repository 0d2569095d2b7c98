# Without event triggers, a rewrite mixes rows for a second

Found by the review of the manual's caveats, by a model.

**How it showed.** After `ALTER ... TYPE int USING price * 100` and an insert, a `current` list had the prices 5 and 700 until
a node's next poll.

**Cause.** The change stream has no event for DDL, and only a superuser can create the triggers that add one.

**Fix.** PostgreSQL describes an altered table again before its next row. The decoder then compares the table with its
recorded state, and invalidates it if they differ.

That missed a join whose other table changes first, a migration whose own rows arrive before its commit is visible, and a
stream that lags behind the poll. So a node without the triggers now releases a transaction only after it has read the versions
of the published tables' columns in a snapshot that sees that transaction. If a version has changed, the transaction
invalidates that table (`stream/rewrites.rs`). One such query covers every transaction that had committed before it.

The independent test of this fix, by a model, found two things. An attached or detached partition and a renamed enum label were
still missed, which could empty a list, so they are part of the version now. And one commit under `remote_apply` stopped the
stream while a standby's replay was paused, so the node waits only for a commit that holds a lock of DDL. After half a
second, such a commit invalidates the tables that it writes, and the stream continues.

**Dropped.** Holding every transaction until the next poll would delay each update by up to a second.

**Limits.** A node notices within a second that the triggers are gone. A superuser's single session that turns them off has
only the decoder's check.

**Cost.** One query for each description of a table, and up to two more fetches after such DDL. With the triggers, one
catalog query a second. Without them, up to one every 2 ms, whose round trip delays each update, and the stream waits
up to half a second for a migration to become visible.
In one run each at about 100 commits a second on a busy machine, without the triggers, the database's client backends took 47% of a
core instead of 18% for 200 tables, and the median update 14 ms instead of 6. With 40 tables and 365 partitions they took 72%, and 7%
with the triggers.

**Tests.** `rewrite_mixes_rows_without_triggers.py`, `join_mixes_rewritten_rows_without_triggers.py`,
`partition_swap_empties_list_without_triggers.py`, `remote_apply_commit_stops_stream_without_triggers.py` and
`lagging_stream_mixes_rewritten_rows.py`.
