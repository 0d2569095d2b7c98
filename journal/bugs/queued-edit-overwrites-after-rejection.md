# A queued edit overwrites after a rejection

An independent test of 0.4.0, by a model, found it.

**How it showed.** an edit that the application has submitted before any report overwrites another writer, if the device reads the rejection
first. The device shows its first edit as revision 2, and the office has meanwhile stored a revision 2 of its own. The application then
submits, in one write to the process's input, `set_online`, 100 unrelated writes, and a second edit that expects the shown revision 2. The
rejection of the first edit arrives while the second is still queued. `Dependencies::add_mutation` in
crates/device/src/write_log/dependencies.rs drops the dependency, because the rejection is stored when the request is handled. A request
does not say which results its application had received, so no application can avoid this while it is connected.

**Open.** A request must say which results its application had received, in each SDK. That is not built. Serving waiting requests before the
network would only narrow the window, so the test delays the end of the request's line.

**Test.** `queued_edit_overwrites_after_rejection.py`
