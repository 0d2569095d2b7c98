# Rejected photos used up the reserve at a sign-out

**Found by** the independent test of the clients, by a model. It was a regression of [the fix for large rejections](large-rejections-hung-a-full-device.md).

**Symptom.** With 20 unacknowledged rejections of 400 kB on a full disk, `sign_out` left rows in the store, and `set_token` failed.

**Cause.** The arguments moved to their report as JSON, in which a `bytea` has twice its size.

**Fix.** They move in their stored encoding, with their names and types.

**Cost.** None expected: they are converted when the report is read, as they are while their write is stored.

**Test.** `rejected_photos_block_sign_in_on_full_disk.py`.
