# Without event triggers, a rewrite mixes rows for a second

Found by the review of the manual's caveats, by a model. It is not fixed.

**How it shows.** After `ALTER ... TYPE int USING price * 100` and an insert, a `current` list has the prices 5 and 700 until
a node's next poll.

**Cause.** The change stream has no event for DDL, and only a superuser can create the triggers that add one.

**Options.** None was built. The decoder could compare a table's storage whenever PostgreSQL describes it again. That misses a
join whose other table changes, and DDL whose commit is not visible yet. Holding every transaction until a poll after it
is complete, but delays each update of such a database by up to a second.

**Cost.** None: nothing changed.

**Test.** `rewrite_mixes_rows_without_triggers.py`, which is expected to fail.
