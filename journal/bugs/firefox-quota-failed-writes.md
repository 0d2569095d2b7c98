# A full quota in Firefox failed writes although cached data could give way

**Found by** a model that ran Chromium's quota scripts in Firefox.

**Symptom.** `mutate` failed with `store_failed`, while the store kept an unsubscribed set of 150,000 rows.

**Cause.** The file system extends a database with `truncate` before each commit. Firefox refuses that with
`NS_ERROR_FILE_NO_DEVICE_SPACE`, and only `QuotaExceededError` counted as a full disk.

**Fix.** Both names count.

**Cost.** None expected: only errors are affected.

**Test.** `firefox_full_quota_refuses_write_despite_cached_data.py`.
