# Attachments

A 3 MB photo was refused, because a write's arguments end at 1 MB. Six photos of 900 kB in `bytea` columns delayed the next
write by 45 s at 1 Mbit/s, because writes are ordered. So files had to leave the write queue. Options that are not marked as
measured were rejected by reading, and were not built.

## Proving a hash without waiting for the upload

A device that could write any hash into its own row could then download another tenant's file. The write must not wait
for the upload, so the node cannot ask whether this user has uploaded the bytes.

| Option | Why not |
|---|---|
| Hold the write until the upload | 50 photos would delay every later write by 20 minutes. |
| Check at the download who wrote the row | Rows have no provenance, and other writers copy them. |
| A random id per file, bound to its uploader | Needs a table lookup in each push, and a rule for copied rows. |
| A hash of the hash in the column, and the inner hash as proof | Works, but `b3sum` would not give the column's value. |
| **The input of BLAKE3's root node as proof** | Chosen. It is 64 bytes, or a whole file of up to 1 kB. It follows from the content and not from the hash, and the node checks it without the database. |

The same tree gives each 256 kB chunk a digest. The offer carries them, so the node verifies each chunk on arrival. Chunks
are then keyed by the hash alone, and no uploader can poison another's file. A shorter outline is also consistent (the
root's two children), so only a verified last chunk may complete a file.

The right to read is one SQL statement: the query's plan, with the hash as a filter. Asking the view engine would cost no
statement, but a push arrives before the views are ready, its query may be closed by then, and large sets are not in the engine.

## Where the bytes are

The default is a logged table. A node's disk may be empty after a restart, and an unlogged table is empty after a
failover. Chunks commit asynchronously, and one synchronous commit completes the file. The cost is WAL, which the walsender also decodes.

With S3, chunks are staged as objects and joined at the end, which writes each byte twice and reads it once. S3's own
multipart upload has parts of at least 5 MB, which a photo on a bad link would never resume within. Keeping the chunks as the final
form would save the copy, but the application's other programs could not presign a URL.

Copying files when a key moves would lengthen the fence, and would miss a device that changes shard between its write and its
upload. So a node looks in every shard on a miss, and an orphan is one that no shard names. A move also
[copies them](bugs/move-left-attachments-behind.md), outside the fence.

In S3 an orphan is moved to another prefix, and has no mark in a database. Shards share the bucket, so a mark would have to be
cleared in all of them before an upload could count as confirmed.

## On the device

Files are rows of a third SQLite database. A browser's worker has a fixed set of files, and [what encrypts](store-encryption.md) the other two
databases covers this one. The upload follows the write's acceptance, so a discarded photo never leaves the device, and the
server's row always precedes its file.

## Wrong guesses

- A device cannot rely on replays to notice a lost file. A backup can have the write and lack the later upload, so the device asks once per epoch.
- SeaweedFS 4.18 listed nothing when `start-after` was the prefix without its slash. The search for orphans found no object, and reported no error.
- `muster uninstall` would have dropped the files with the schema.

## Measurements

A file of 200 MB went from a device to the database and back with a peak resident size of 55 MB in the device and 61 MB in the
node (one run of the test, dev profile).

`attachments::benchmark` in the `cli` suite queues 50 photos of 3 MB behind a proxy with 1 Mbit/s and a round trip of 80 ms, and
makes a write every 0.7 s. These runs had the dev profile, on a machine whose load was two to three times its cores.

| Run | Write without uploads: median, maximum | With uploads | Share of the link |
|---|---|---|---|
| All photos, 1,241 s, 1,217 writes | 314 ms, 696 ms | 307 ms, about 2 s | 96.7% |
| 200 s, 197 writes | 226 ms, 1,725 ms | 306 ms, 723 ms | 98.5% |
| Three of 100 s at once | 340 to 388 ms, 755 ms | 315 to 325 ms, about 3 s | 90.8 to 92.4% |
| Two of 1,200 s at once, with all files in tmpfs | 95 ms, 101 ms | 331 and 336 ms, 473 and 479 ms | 99.2% |
| 400 s in tmpfs | 98 ms, 111 ms | 310 ms, 424 ms | 99.0% |
| The same 400 s on the disk, beside builds | 109 ms, 124 ms | 352 ms, 1,863 ms | 96.8% |
| 300 s on that disk | 124 ms, 169 ms | 362 ms, 1,543 ms | 97.4% |

The maxima above 1 s come with the shared disk, and not with the link or the uploads. In tmpfs none of 2,700 writes took 0.5 s. During the last run, an unrelated
process timed four fsyncs of 4 kB: 12 ms at the median, and up to 1.0 s. A confirmed write waits for about ten. The 240 ms that uploads add are the window's queue.

## Not done

- A declared column holds one hash. Arrays and JSON documents would need the compiler to follow a hash through their functions.
- A `not_uploaded` file is polled. A notification through the change stream would be sooner and cheaper.
- The device's file has no second copy of its tables, as the write queue has.
- The deterministic simulation and the fleet simulator make no attachments. `attachment_history_cases.py` has seeded histories, also with failovers and on SeaweedFS. Its first three pass on 0.4.0 too. Three of the four later ones fail there, with an unreported loss or with uploads that a full disk has stopped.
- A write whose row another writer has removed from every query is rejected, although its device was shown the hash ([options](attachment-rights.md)).
