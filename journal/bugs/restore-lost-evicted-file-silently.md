# A restore lost an evicted file without a report

**Found by** a model's review of the journal and the manual.

**How it showed.** The write was replayed, and its row stayed `not_uploaded`.

**Cause.** The device asked a new epoch only for the files that it still had.

**Fix.** It also asks for those that a replayable write names with their content as the proof. A missing one becomes `damaged`,
`last_error` names it, and adding it again uploads it. Keeping every upload for 7 days would break the cache's limit, and still fail on
a full disk. A refused check repeats only its own batch, so a rate limit cannot restart it for ever.

**Cost.** More hashes in the check of each opening. The file is still lost.

**Test.** `a_restore_that_loses_an_evicted_file_is_reported_and_adding_it_again_repairs_that`.
