# Rejected transactions hid a later dependency

An independent test of 0.4.0, by a model, found it.

**How it showed.** an edit that rests on a rejected one never overwrites another writer, also after large rejected transactions. Offline, a
device saves two transactions of 70 edits each, of which one row each is contested. It then edits another contested note, 70 uncontested
ones, and that note again. The guard compares the revision through a view. The second edit expects the revision that the rejected first one
would have produced. It is applied, and the other writer's text is lost.

**Cause.** `Reader::list_rejections` (device/src/write_log/column_logs.rs) stops at 128 rejected *statements*, and relies on
`muster.describe_rejections` (postgres/src/procedures/dependencies.sql) to add the later rejections. That does so only from 128 rejected
*writes* on. The two transactions fill the device's list and count as 2, so the rejected first edit is on neither list.

**Fix.** The device counts rejected writes, as the server does.

**Cost.** None.

**Test.** `rejected_transactions_hide_later_dependency.py`
