# A page was emptied at the reconnect

**Found by** an independent test, by a model.

**How it showed.** A page of 20 that was shown from 100 stored rows became `loading`, without its pending edit, at the first connection.

**Cause.** The larger part stood in only without a connection, and the first connection binds each query again.

**Fix.** It stands in whenever the device lacks the smaller one.

**Cost.** A device that has only a larger part subscribes to that one.

**Test.** `smaller_page_is_emptied_at_reconnect.py`.
