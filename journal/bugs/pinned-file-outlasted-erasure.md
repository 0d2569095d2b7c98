# A cached file that a pending write named was never erased

**Found by** a model's review of the journal and the manual.

**How it showed.** After a change of claims and the write's verdict, it was still `stored`.

**Cause.** The erasure skipped it, and nothing remembered that.

**Fix.** The erasure marks such a file, and the cache deletes it when no write needs it.

**Cost.** None.

**Test.** `attachment_cache_cases.py`.
