# A rejection empties a reopened list

**Found by** an independent test, by a model.

**How it shows.** A write violated a `CHECK` while its list was closed. Reopened offline, the list lacked the row, which had never changed.

**Cause.** Every rejection was taken as a sign that another writer had changed the row.

**Fix.** A rejection that is about the write's own values (SQLSTATE classes 22, 23, 44 and 54), or that ends its wait, puts no row in doubt. The queue stores that with the write, because the report can be acknowledged.

**Cost.** Such a `stale` list can show a row that another writer has changed since, as it can any other row.

**Test.** `rejection_empties_reopened_list.py`.
