# A list from before a restore put a newer version in doubt

Found by the promise check in CI; traced, by a model.

**How it showed.** Two edits of notes that the same device had created after the restore were `superseded`.

**Cause.** A write counts as older than a restore if a list from before it shows one of its arguments, and nearly every
list shows a 1. The insert had no such argument, so the server had no record of its version.

**Fix.** An argument that is named like a version counts only in a row that may be the target's, and not if the device's
own insert has put that row there. Other arguments can still match by chance; no fix was tried for those.

**Cost.** None measured. It runs only while such a list is open.

**Tests.** `cached_list_rejects_version_made_after_restore.py` and `cached_list_rejects_version_of_own_insert.py`. `cached_list_rejects_version_with_other_name.py` is
expected to fail.
