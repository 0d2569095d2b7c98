# With a full quota in Chromium, signing out left the rows on disk

**Found by** the independent test of the clients, by a model.

**Cause.** Chromium returns the reserve's space only to the next worker, and a sign-out started none.

**Fix.** A sign-out that does not fit replaces the worker like any other request. The next one finishes the erasure.

**Cost.** One restart of the worker in that case.

**Test.** `web_sign_out_on_full_quota_keeps_rows.py`.
