# An import in small batches ended the node

Found by the independent test of overload, by a model.

**How it showed.** 900 `ILIKE` searches of one tenant, and an import of 240 transactions of 500 rows. The node sent its
devices away after 10 s and exited after 60 s.

**Cause.** A step took 256 transactions whatever they cost, the work meter counted each transaction alone and exempted
512 rows, and the watchdog took a step that was making progress for a hang.

**Fix.** A step takes stream events for 50 ms. Each unit of work counts as progress. After 2 s behind the stream, a
partition drops the views of any changed key that has over four views, and fetches them again when it has caught up.
That also applies within one transaction and within the replay onto a fetch. The set tracker has the same two bounds: a
count of tests per transaction, and a wait of 10 s after which a bulk transaction only invalidates its tables.

**Rejected.** A limit of tests per second for subscribed views. One test costs anything from nanoseconds to
milliseconds, so a count either misses the overload or makes a healthy, busy key refetch for ever.

**Cost.** Those views are stale during the import, and PostgreSQL evaluates them again.

**Tests.** `batched_import_exits_node.py`; `overloaded_engine_drops_the_views_of_a_crowded_key_until_it_has_caught_up`;
`long_step_with_progress_is_an_overload_and_no_stall`.
