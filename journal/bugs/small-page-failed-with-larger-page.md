# A small page failed with a larger one

**Found by** an independent test, by a model, in its review of [a fix](page-was-emptied-at-reconnect.md).

**How it showed.** A page of 20 had the status `error` for good, after the part of a longer page had grown beyond the node's limits.

**Cause.** Any known larger part stood in, also a refused one.

**Fix.** A page leaves a part that a node refuses as too large. It is `loading` until its own part arrives.

**Test.** `small_page_fails_with_larger_page.py`.
