# A pending edit hid a received row

An independent test of 0.4.0, by a model, found it.

**How it showed.** The edit after a rejected one overwrites another writer, if that writer's row reached the device while the first edit was
pending. A trigger accepts only `revision = OLD.revision + 1`. The device edits revision 1 offline, and the office commits revision 2. The
device reconnects, and an unrelated earlier write waits for a row lock. The checkpoint with the office's row arrives, but the pending edit
covers both its body and its revision, so no result ever shows the office's text. The user edits again. The first edit is rejected, and the
second is applied over the office's text.

**Cause.** `Device::save_write` (crates/device/src/device/writes.rs) takes the basis from the position of the queries, although an earlier
pending write hides what arrived since its own position. `muster.find_seen_time` (hidden_dependencies.sql) then counts the office's row
version as seen.

**Fix.** A write's basis is no newer than that of its undecided predecessor.

**Cost.** While a device always has an undecided write, its basis does not advance.

**Test.** `pending_edit_hides_received_row.py`
