# Without event triggers, a rewrite mixes rows for a second

Found by the review of the manual's caveats, by a model.

**How it showed.** After `ALTER ... TYPE int USING price * 100` and an insert, a `current` list had the prices 5 and 700 until
a node's next poll.

**Cause.** The change stream has no event for DDL, and only a superuser can create the triggers that add one.

**Fix.** PostgreSQL describes an altered table again before its next row. The decoder then compares the table with its
recorded state, and invalidates it if they differ.

**Open.** That misses a join whose other table changes first, a migration whose own rows arrive before its commit is
visible, and a stream that lags behind the poll. Holding every transaction until a later poll would cover those, but delay
each update of such a database by up to a second. It was not built.

**Cost.** One more query for each description of a table, and possibly a second fetch after such DDL. Not measured.

**Tests.** `rewrite_mixes_rows_without_triggers.py`. `join_mixes_rewritten_rows_without_triggers.py` is expected to fail.
