# With a full quota, a list got no space from the reserve in Chromium

**Found by** a test of a limit that the fix for refused writes had recorded, by a model.

**Symptom.** A new list of 300 kB was not current after 30 s, with 4 MB in the reserve.

**Cause.** Chromium returns freed space only when the file is closed, and only a refused request replaced the worker.

**Fix.** The device reports that a list, a verdict or a catalog did not fit, and that starts the same replacement.

**Rejected.** Watching `last_error`: a large set that can never fit would have evicted data once a minute.

**Two further causes.** Chromium grants each file at least 1 MB and then doubles it, so a list of 900 kB did not fit in
4 MB. A browser's reserve now has 8 MB, of which the confirmed data and its WAL claim 1.5 MB each before it is refilled.
The independent test of the clients then found that the replacement deleted a shown set although the reserve was enough.
The eviction is now skipped the first time, and as long as the workers use up more of the reserve.

**Cost.** One or two restarts of the worker per shortage, and 4 MB more of the origin's quota per store.

**Limit.** As on a disk, a list that exceeds the reserve and all data that can be deleted gets the status `error`.

**Tests.** `web_full_quota_stops_lists.py`, `web_large_list_exceeds_reserve.py` and
`web_full_quota_empties_set_on_connecting.py`.
