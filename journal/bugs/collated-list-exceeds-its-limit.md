# A list in ICU order exceeds its limit while edits are pending

**Found by** a model that compared the manual's caveats with the promises.

**Symptom.** A list ordered by ICU text showed 16 rows under `LIMIT 12`, and awaited confirmation.

**Cause.** A device has no ICU, so it only predicts where a written text sorts. It keeps such a row rather than cut one that may belong within the limit.

**Open.** The limit conflicts with P3. Let a list with `LIMIT 1` show row A, and let the device insert row B offline. Take two versions of the collation
that order the two texts differently, which the device cannot tell apart. If it shows only A, its write is invisible under the version that puts B first.
If it shows only B, then under the other version A leaves and returns, although it never left the server's result. Only showing both is right under each.

An edit of a shown row could keep the limit by bringing in no spare row, and marking the list as incomplete. That was not tried.

**Test.** `collated_list_exceeds_limit.py` is expected to fail.
