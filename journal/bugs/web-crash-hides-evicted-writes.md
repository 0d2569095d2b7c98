# After a crash of the browser, evicted writes are not counted (open)

Found by an independent test of the clients, by a model.

**How it showed.** Chromium was killed 5 s after three offline writes, and the store was then evicted. `lostWriteCount` was 0.

**Cause.** The count rests on a cookie, which Chromium writes to disk up to 30 s later. The storage that a page can flush,
IndexedDB and OPFS, is evicted together with the store.

**Tried.** Chromium also commits after a batch of changes. Setting a cookie 300 times made it survive a kill 3 s later, and
100 times did not. That blocked the page for 88 ms, would be needed for each write, and rests on an undocumented
constant, so it was not adopted. The server cannot report the loss either, since it has never seen these writes.

**Test.** `web_crash_hides_evicted_writes.py`, as a known failure.
