# The web SDK missed evicted writes, and reported saved ones as lost

Found by the independent test of the clients, by a model.

**How it showed.** Three writes that were evicted while their tab was frozen gave `lostWriteCount` 0. A tab that opened
while another wrote gave 1, although nothing was lost. Two ports of one host shared the count.

**Cause.** Each tab compared mutation ids with the cookie, once, at its first state. That state could be older than the
cookie, and a later worker's store was never compared.

**Fix.** The cookie names the store's id, and its own name has the port. Only the tab with the lock compares, at every
start of its worker, and with the cookie as it was before that start. The other tabs still record writes, because the
owning tab may end first, but never over another store's record or from an old message. A cookie of an earlier release
is adopted once.

**Rejected.** Comparing ids in every tab: a resumed tab replays the messages of the evicted store, and would count the
new store's writes as lost. A permanent cookie would order all records, but is an identifier that outlives the data.

**Cost.** The cookie has one more field.

**Tests.** `web_eviction_of_frozen_tab_is_not_reported.py`, `web_reports_saved_write_as_lost.py`, `durability.spec.ts`.
