# With a full quota, a list got no space from the reserve in Chromium

**Found by** a test of a limit that the fix for refused writes had recorded, by a model.

**Symptom.** A new list of 300 kB was not current after 30 s, with 4 MB in the reserve.

**Cause.** Chromium returns freed space only when the file is closed, and only a refused request replaced the worker.

**Fix.** The device reports that a list, a verdict or a catalog did not fit, and that starts the same replacement.

**Rejected.** Watching `last_error`: a large set that can never fit would have evicted data once a minute.

**Cost.** Two restarts of the worker, at most once a minute, which also delete up to 4 MB of large sets.

**Limit.** Chromium grants each file at least 1 MB and then doubles it, so a list of 900 kB did not fit in the reserve.
`web_large_list_exceeds_reserve.py` is expected to fail. One of 780 kB fits, so the script uses 1.2 MB for a margin.

**Test.** `web_full_quota_stops_lists.py`.
