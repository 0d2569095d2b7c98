# The sweep of orphans never ended

**Found by** an independent test, by a model.

**How it showed.** With a directory marker or a `~` in a key, it listed the bucket 400 times a second.

**Cause.** It continued after a name that was encoded again or had lost its slash, and ended only at an empty listing.

**Fix.** The name is parsed and not encoded, and a listing that is shorter than a batch is the last.

**Cost.** None.

**Test.** `orphan_sweep_repeats_listing_forever.py`.
