# A full disk stopped a device

**Found by** the independent tests of offline use and of the clients, on a small tmpfs.

**Symptom.** With the reserve unused, a store did not open after a claim had changed, and a new catalog ended every
connection. After `store_full`, the verdicts never fitted, so the writes stayed pending. Signing out with 2.4 MB of
pending writes failed, left the rows, and made the next opening fail.

**Cause.** Only some writes to the store went through the path that frees space. That path gave new writes the same half
of the reserve as their verdicts, and left the WALs at their full size. Erasing rewrote the queue in one transaction,
before it had deleted anything.

**Fix.** Opening, claims, the catalog, the database's id, replays, retained rows and erasures free space too. The second
half of the reserve belongs to lists and verdicts, and is taken back before each new write. Signing out deletes the
confirmed data first, and the images in small transactions. If `VACUUM` does not fit, it overwrites the free pages and
repeats the `VACUUM` later. Neither new claims nor an erasure can fail an opening.

**Cost.** A list that does not fit still costs a reconnect for each step that frees space.

**Tests.** `full_disk_blocks_opening.py`, `full_disk_blocks_catalog.py`, `full_store_never_stores_verdicts.py`,
`sign_out_on_full_disk_blocks_opening.py`.
