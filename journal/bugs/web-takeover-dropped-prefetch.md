# A new worker dropped the prefetches

Found by an independent test of the clients, by a model.

**How it showed.** After a freeze of the only tab, `waitForSync` resolved without the prefetched files.

**Cause.** A tab gave a new owner only the downloads that had a watcher.

**Fix.** A tab remembers its prefetches until an event reports their end, and repeats them after its subscriptions.

**Cost.** Up to 10,000 hashes in each tab.

**Test.** `web_takeover_drops_prefetch.py`.
