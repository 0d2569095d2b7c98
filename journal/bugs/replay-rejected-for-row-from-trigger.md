# A replayed update of a row that a trigger or function had inserted was `superseded`

**Found by** the independent test of the operator's tools, by a model. There was one device and no other writer.

**Cause.** A replay recorded the rows that it updated or deleted, and those that its own statements inserted. Any other
new row had a recent `xmin` and no record, like one of another writer.

**Fix.** An applied replay records the ids of its subtransactions. A row that has one of them and no record was inserted by
that replay, and gets its record when a later replay reaches it.

An `EXCEPTION` block has an id of its own, and PostgreSQL does not say whose a finished subtransaction is. But a visible row whose id
is still running is the replay's. So beside another writer, the replay reads the tables that it inserted into, from their ends.

**Cost.** Two rows and two reads of `pg_locks` per replay, which were not timed. That search ends after 2 s, and a row that it has not
reached stays in doubt.

**Tests.** `replayed_update_of_row_from_trigger_is_superseded.py`, and those of exception blocks in `replay_limits.rs`.
