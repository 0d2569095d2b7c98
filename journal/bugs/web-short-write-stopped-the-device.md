# A full disk in Chromium or a full quota in Firefox stopped all lists and writes

Found by the independent test of the clients, by a model.

**How it showed.** A large set that did not fit stayed `loading`, the device reconnected without end, and `mutate` and
`signOut` failed with an I/O error.

**Cause.** Both report the condition by a short write, which the VFS took for an I/O error, so nothing gave way. The
earlier tests overrode Chromium's quota, which throws instead.

**Fix.** A short write is `SQLITE_FULL`, and `store_full` in the receipts file.

**Cost.** None.

**Tests.** `web_full_disk_stops_device.py`, `firefox_full_quota_stops_device.py`.
