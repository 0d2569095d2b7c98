# Rejections that did not fit on a full disk hung the device

**Found by** a test of a limit that the first fix for full disks had recorded, by a model.

**Symptom.** With 6 MB of rejected arguments and a full disk, `muster device` stopped answering.

**Cause.** A report copied its write's arguments. When the copy did not fit, each attempt to free space refilled the
reserve and lent it again, which counted as progress for ever.

**Fix.** Lending a share that was already lent is no progress. A report with more than 512 bytes of arguments reads them
from its write. When that expires or is erased, they move to the report one at a time, into the pages that they free.

**Cost.** One transaction per such report at its write's expiry.

**Limit.** A report itself still takes up to about 1 kB, so the reserve has room for some thousands.

**Test.** `large_rejections_do_not_fit_full_disk.py`.
