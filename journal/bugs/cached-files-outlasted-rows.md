# Cached attachments did not give way to a large set or a growing list

**Found by** a test that a model wrote after the [fix of the reserve](full-disk-froze-attachments.md).

**How it showed.** On a disk with 54 MB of cached files, a new set and a list that had grown by 11 MB both stayed in `error`.

**Cause.** A set that found the disk full never asked for the files' space. A list got 4 MB per attempt, and its attempts back off.

**Fix.** While files may be left, no shown row is evicted and no query fails for space. What gives way starts at 4 MB, and doubles with
each shortage within a minute.

**Cost.** Up to about twice the needed size is evicted.

**Test.** `attachment_cache_cases.py`.
