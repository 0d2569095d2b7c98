# Rows of other claims stayed in the store

**Found by** the independent tests of access and of the clients, which searched the store's files.

**Symptom.** The downloaded part of a large set outlasted a change of tenant. A write that followed the change stored an
erased row again.

**Cause.** Only confirmed memberships recorded their claims. The erasure of images ended at the last write before the
change, although later writes copy the images of pending ones.

**Fix.** A download records its parameters, and is erased if the verified claims do not cover them. The erasure of
images is repeated for the writes that were made meanwhile. After the first fix, one sampled row in 32 was still in the
file: SQLite had moved it during the download, before the erasure turned `secure_delete` on. Both files now always use
`secure_delete = FAST`, which clears such bytes without further I/O.

**Cost.** A download that 5416902 began starts again at the next change of any claim.

**A list that was behind lost a row.** A closed list that the new claims still cover showed an accepted write's row only through that write's image, and lacked it after
the erasure. I had taken that for a conflict between erasure and P3, but the list needs only its own columns of its own rows. Before the erasure, each stored query that
is behind now stores its decisions as retained rows. The images also leave memory then, or an open result would admit the row by its image again and drop the stored one.
A statement without a key has no target once its images are gone, so the first version of this fix still undid its effects. The stored decisions now name
the erasure, and one that no remaining write concerns stands until the list advances.

**Tests.** `erased_images.rs` in `crates/device/tests/device`, `partial_download_survives_claim_change.py`, `later_write_keeps_erased_row.py`.
