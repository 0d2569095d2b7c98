# A backlog with a guard through a view takes quadratic time

An independent test of 0.4.0, by a model, found it.

**How it showed.** a backlog with many rejections settles within 30 s on an idle server, also if its guard reads a view. Offline, a device
edits 700 different notes once each. Another writer has changed the first 400. The mutation has no trigger or function, and compares the
revision through a view. With 500 edits and 250 rejections, the backlog takes 34 s.

**Cause.** a guard through a view lists every earlier writer (`Dependencies::add_reader`, device/src/write_log/dependencies.rs). For each
write, `muster.describe_rejections`, `muster.list_rejected_statements` and `muster.format_written_test`
(postgres/src/procedures/dependencies.sql) then process all of the backlog's rejections again, so the time is writes times rejections.

**Fix.** `muster.filter_rejections` leaves out a rejected update by key if each relation of the mutation that shows its table equates that key with another value.
A write that is left without a rejection runs no trial. The filter still reads each listed rejection once per write.

**Test.** `view_guard_backlog_takes_quadratic_time.py`
