# A derived query of a confirmed set can be `loading`

**Found by** a model that compared the manual's pages with each other.

This is no wrong answer. While the first scan runs, `loading` claims no rows, is never complete, and ends without a
network. A query that has rows keeps them while its parent changes, because the next scan precedes the change.

The first result could only be replaced by a wait in `subscribe`. A device answers its requests in order, so every write
would then wait for the scan of a set of up to 2 GB. That was rejected without being built.

**Cost.** None: nothing was changed.
The manual promises that such a scan blocks nothing, and `a_long_scan_is_loading_and_incomplete_and_ends_offline` tests it.
