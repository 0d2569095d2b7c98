# A restart drops the late target of a keyless write

**Found by** an independent test, by a model.

**How it shows.** A row came to match a pending statement without a key, was reassigned, vanished at a restart, and returned with the verdict.

**Cause.** The image of such a late target was only in memory. An opening searched the memberships again, which had lost the row.

**Fix.** The queue stores the late images with their mutation, after its other images, so every query has the same log after a restart. Earlier releases ignore those bytes.

**Cost.** One more commit of the queue for a checkpoint that gives a pending statement a new target. Above 2 MB of images for one write, further targets are found again at each opening, as those of a large statement are.

**Test.** `restart_drops_late_target_of_keyless_write.py`.
