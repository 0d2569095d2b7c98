# A paused node kept the locks of a re-executed query

**Found by** an independent test, by a model.

**How it showed.** A migration waited for the paused node, and every user of the table waited behind it.

**Cause.** The run's transaction spans several round trips, and had no timeout between them.

**Fix.** It ends after 10 s without a statement. Like a large set's scan, it is also ended by any node when DDL waits for it.

**Cost.** A run that blocks DDL is repeated.

**Test.** `paused_node_keeps_lock_of_reexecution.py`.
