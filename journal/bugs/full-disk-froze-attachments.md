# On a full disk, attachments could be neither uploaded nor evicted

**Found by** an independent test, by a model.

**How it showed.** Photos that had filled the disk were never uploaded, downloads never ended, a refused file kept its space, and a
shown set was emptied while cached files stayed.

**Cause.** Every change of `STORE-attachments`, also a deletion, needs room in its WAL, and none got the reserve. The WAL's limit
counted pages of 4 kB although they have 16 kB, so copying it could need the whole reserve.

**Fix.** The store itself borrows the reserve for each change that adds no chunk or proof, truncates the WAL, and puts the blocks back.
A new chunk is refused while one is missing, so photos cannot erode the reserve. The WAL's limit is 1 MB.

**Cost.** A checkpoint per 1 MB and not per 4 MB. A change that meets a full disk rewrites the 4 MB of the reserve.

**Test.** `full_disk_stops_uploads.py`, `cache_that_fills_disk_is_never_evicted.py`, `refused_file_keeps_disk_full.py`,
`cache_outlasts_shown_set_on_full_disk.py`.
