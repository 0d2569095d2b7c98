# A prefetch kept the cache while a shown set was evicted

**Found by** an independent test, by a model.

**How it showed.** On a full disk, an application that prefetched each result's hashes lost a set of 40,000 rows, and its writes failed.

**Cause.** A prefetch gave each stored file a reader's lease, so no file was idle.

**Fix.** Only a download or a read does.

**Test.** `prefetch_keeps_cache_over_shown_set.py`.
