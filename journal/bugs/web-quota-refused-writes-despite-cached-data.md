# A full quota refused web writes although downloaded data could be deleted

Found by the independent test of the clients, by a model.

**How it showed.** With 13 MB of an unsubscribed set and the reserve in the store, five small writes failed with
`store_full`.

**Cause.** The receipts file grew before the device saw the write. Behind that was a second cause: Chromium charges an
open file for its greatest size, so neither the reserve nor an eviction freed any quota.

**Fix.** The receipts file is allocated at the opening, and makes the device free space if it is still short. After
`store_full`, the worker empties the reserve and ends. A second worker evicts with that space and ends, and a third gets
the repeated request.

**Failed attempt.** Allocating the receipts alone passed the small writes, but only 8 writes of 50 kB fitted, and
nothing was evicted. With the three workers, 99 did.

**Not explained.** While the workers left the closing of their files to the browser, one `mutate` of the script got no
answer within 60 s. With explicit closing, 38 runs had none. They saved 10 to 23 writes of 200 kB, so the browser
sometimes grants less than was freed.

**Rejected.** A reserve of several files that are closed to free them. Reopening is asynchronous, and the device refills
the reserve within the same call.

**Cost.** 1.5 MB per store from its first opening. A refused request causes two restarts of the worker and a reconnect,
at most once a minute unless a write is saved in between.

**Tests.** `web_full_quota_refuses_write_despite_cached_data.py`.
