# A failed write to the store emptied a large set's derived lists

**Found by** the independent record of a load run with failing writes.

**Symptom.** After one I/O error, a derived list was `loading` until the next connection. On a full disk it alternated
between its rows and none.

**Cause.** Recovery loads each set again. A scan identifies its pages by address, so it no longer matched, and the
recovery also stopped the background work that would have scanned again.

**Fix.** A finished scan adopts the reloaded pages if their digests are equal. Otherwise the work resumes after 1 s.

**Cost.** None expected: it runs only after a failed write.

**Tests.** `store_error_empties_derived_list.py`, `full_disk_empties_derived_list.py`.
