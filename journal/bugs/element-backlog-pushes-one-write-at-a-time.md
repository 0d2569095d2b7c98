# A backlog of array writes was pushed one at a time

An independent test of 0.4.0, by a model, found it.

**How it showed.** 500 pending writes settle within 30 s on an idle server. Each write records the stock count of one shelf: 70 rows from
array arguments, each guarded by its version. No two of the first 128 writes share a row, nothing is rejected, and there is no trigger.

**Cause.** `Dependencies::add_mutation` (device/src/write_log/dependencies.rs) adds one `Writer` for each element, and
`ColumnLog::add_reader` (column_logs.rs) counts those against the limit of 64 listed updates, although they have one mutation id. So each
write is deferred until the verdict of the one before it, and that verdict waits for the pacing of checkpoints (`EngineSession::is_urgent`
is false during a backlog). The backlog advances at about 7 writes a second.

**Fix.** The device's limits on listed dependencies count writes instead of elements.

**Cost.** None.

**Test.** `element_backlog_pushes_one_write_at_a_time.py`
