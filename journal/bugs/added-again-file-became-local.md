# A file that was added again counted as an only copy

**Found by** an independent test, by a model.

**How it showed.** A restore lost it although the device had it, and signing out did not erase it.

**Cause.** `finish_draft` replaced an `uploaded` or `downloaded` file with a `local` one.

**Fix.** It gets the state `added_again`, which is checked after a restore and erased with the cache. Keeping the old state would let
the cache evict the photo of an unsaved form.

**Cost.** Such a file is outside the cache's limit until a write names it, for up to 30 days. 0.4.0 cannot read its state.

**Test.** `added_again_file_is_lost_in_restore.py`, `added_again_file_survives_sign_out.py`,
`a_cached_file_that_is_added_again_is_not_evicted_before_a_write_names_it`.
