# The test cache's lock outlived its entry

Found by a run of the whole test suite, by a model.

**How it showed.** The test of eviction failed now and then.

**Cause.** A child that another thread forks shares the lock's file until its exec, so closing the file did not unlock
it.

**Fix.** An entry unlocks its file when it is dropped.

**Cost.** None.

**Tests.** `eviction_keeps_entries_in_use_and_the_most_recent` keeps duplicates of the files open.
