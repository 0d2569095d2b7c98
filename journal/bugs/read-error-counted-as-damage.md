# A failed read counted as damage

An independent test, by a model, found it.

**How it showed.** One `EIO` made an offline device delete its intact lists, or mark the only copy of an unsent photo `damaged`.

**Cause.** SQLite's Unix VFS reports `EIO` as `SQLITE_IOERR_CORRUPTFS`, which a statement turns into `SQLITE_CORRUPT`. `integrity_check`
also reports an unread page as a problem of the file.

**Fix.** Every native connection uses a VFS that tries a read three times, and then reports `SQLITE_IOERR_READ`. That error deletes nothing
from the queue or the attachments. Retrying alone would only move the threshold. Never recovering would let one bad sector stop a device for
good, so the confirmed data is still emptied while a node can replace it, or if its opening fails twice although the queue can be read.

**Cost.** One indirect call per file operation. An unsent attachment on a sector that stays unreadable stays pending. If only the first
pages of the confirmed data are unreadable during a whole opening, its lists are still deleted. They are then `loading`, and never empty,
and no write is lost.

**Test.** `transient_read_error_empties_stored_lists.py`, `transient_read_error_loses_unsent_attachment.py`,
`unreadable_sector_stops_device.py`, `unreadable_header_loses_no_write.py`
