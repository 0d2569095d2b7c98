# Without event triggers, a column list fails the application's updates

Found by the independent test of the database, by a model. It is not fixed.

**How it shows.** After `CREATE PUBLICATION ... FOR TABLE t (a, b)`, updates of `t` fail until a node's next poll restores
the table's replica identity. Nothing is lost, and no result is wrong.

**Cause.** PostgreSQL refuses to update a table that has `REPLICA IDENTITY FULL` and is published with a column list.

**Why no fix is possible.** The update can be the next statement of the DDL's transaction, which no other session can see. Only
code in that transaction could repair the identity. An event trigger needs a superuser. A `BEFORE` statement trigger on the table
was tried: PostgreSQL raises the error before it fires. Without `REPLICA IDENTITY FULL`, the stream lacks the old rows from which
nodes find the affected views.

**Cost.** None: nothing changed.

**Test.** `column_list_fails_update_without_triggers.py`, which is expected to fail.
