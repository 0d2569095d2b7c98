# Large sets on the device

## Problem

A tablet holds 9.5 million rows in four sets. They must not be in memory, a partial download must survive a kill
without being shown, and two sets change with every closed job.

Unless stated, figures are from `measure_share` on the 31-million-row dataset, on 8 reserved cores of a machine whose
other cores were overloaded (load average 45 to 140). Times vary by a factor of two there; sizes do not. The variants
were temporary switches in one build.

## Rows or pages

The row store was a prototype without sync: the real rows in one table per set, inserted in key order in
transactions of 2,000 with the store's pragmas. Only its time in SQLite is counted, and it has no text index. One run.

| | One SQLite row per entry | Compressed pages (chosen) |
|---|---|---|
| Storing 9.5 million rows | 19.2 s | 12.3 to 17.9 s, with the download and the digests |
| Indexes | 7.1 s for two B-trees, 6.6 s of it in one statement that would block writes | 6 to 11 s in steps, with text |
| File | 1,892 MiB | 691 MiB |
| History of an asset, p99 | 0.12 ms | 4.4 ms, through the SDK |
| 7,000 closed jobs | 0.81 s, 218 MiB written | 0.45 to 0.50 s, 20 MiB written |

Rows win lookups by far. They lose elsewhere, and the prototype leaves out their hard parts: showing the old set
during a download needs two copies or a version per row, and comparing with a manifest reads every row.

Compressed chunks plus a table of changed rows was not built. Every read would merge two sources, the chunks' hashes
would go stale, and it needs compaction.

With pages, a download stores the node's bytes as they are, a manifest is compared by metadata alone, and sets
share pages. There is one working list of pages, changed in place, and no separate download area. Whatever it holds
(half a download, another parameter's rows) is a valid start for the next manifest, because each chunk's hash is checked.

## Page size

Sizes were first exponential with a mean of 64 kB, so the page of a *random row* averaged 128 kB. A minimum of three
quarters of the mean removed that. One run each, at load averages of 132, 140 and 47:

| Mean size | Download | File | Written for 7,000 jobs | p99: history | p99: parts by SKU |
|---|---|---|---|---|---|
| 16 kB | 617 MiB | 813 MiB | 37 MiB | 5.3 ms | 7.2 ms |
| **48 kB** | 561 MiB | 691 MiB | 20 MiB | 6.9 ms (4.4 in a calmer run) | 4.5 ms (2.8) |
| 128 kB | 536 MiB | 624 MiB | 9 MiB | 8.4 ms | 2.5 ms |

The guess that smaller pages make every lookup faster was wrong. A history decompresses about ten pages, and gains. A
text search has more pages and segments to exclude, and loses.

## Indexes

The first index was FTS5 with one document per page. Bloom filters had been rejected because they seemed to need 15 MB
of memory per column, and trigrams saturate them. Slicing them by bit leaves them on disk, since a lookup reads one
slice per probe and segment, and n-grams of up to 24 bytes stay selective. One run each; the second column also has
the even page sizes, so the gain of the index alone is only certain for indexing.

| | FTS5, exponential pages | Bit-sliced Bloom filters, 48 kB pages |
|---|---|---|
| Indexing after the download | 92 s | 6.1 s; 10 s in later runs |
| Write during the download, p99 | 39 ms | 10.3 ms |
| Write during indexing, p99 | 478 ms (segment merges inside one step) | 11.7 ms |
| Asset by serial number, p99 | 3.6 ms | 1.1 ms |
| History of an asset | 11.9 ms | 4.4 ms |
| Parts by SKU | 5.0 ms | 2.8 ms |
| Parts by a word | 12.5 ms | 2.4 ms |
| Parts by a whole name | 247 ms | 4.0 ms |

That first run was a fast one. On an idle machine, three later ones had 3.7 to 5.0 ms for a history and 3.3 to 5.7 ms
for a whole name, so 5 ms is not reliably met. One of them had 33.5 ms for a write during the download; it was not
profiled, and the suspect is a WAL checkpoint's fsync inside a step.

- `column = NULL` looked up the encoded NULL and read every page that has one: p99 449 ms, and 3.6 ms after the fix.
- Patterns were cut at each character outside ASCII, because case mapping depends on the locale. The evaluator refuses
  the locales in which it does, so only the final sigma needs folding.
- Derived queries are evaluated on the next pages before those are shown. Afterwards, a confirmed write would have
  left the overlay before the scan found it.

## Rewriting pages was the wrong guess for a storm

In a storm nearly every page of `region_assets` changes. At full scale, devices that stored their sets took 5 to 32 s
to settle where light ones took 1 s. A changed page now shares its predecessor's compressed entries and stores up to
2 kB of column patches, so a read still has one source and the page's hash stays current. It also keeps its
predecessor's filter unless an indexed field changed; the gain of that alone was not measured.

| 7,000 closed jobs, alternating | Time | Written |
|---|---|---|
| Rewriting | 1.05, 0.92, 1.22 s | 113 MiB |
| Edits | 0.50, 0.46, 0.45 s | 20 MiB |

The profile is flat now: zstd has 16%, and nothing else over 3%. In a storm of 120,000 writes in one region over 60 s at
2 Mbit/s, ten full devices settled in 1.1 to 2.5 s and the light ones in at most 3.4 s, so the link is the bound. That run
had no standby, and its checker was stopped before it finished.

Deltas are buffered and applied in key order. A price import arrives in random order, so each full buffer is a pass
over all pages of the catalogue. With 8 MB there were three, and a simulated device worked for 13.5 s. With 24 MB there
is one, of 5.7 s, which starts 1 s later. Sorting a transaction's changes on the node would make the buffer's size
irrelevant, but would run on the engine's thread, for which the lists wait.

## Step size and WAL checkpoints: no gain

Two runs each of a download with a write every 20 ms. The second round had more noise than any variant had effect.

| Variant | Download | Write p99 |
|---|---|---|
| **8 pages per step, a checkpoint per MB** | 16.8, 17.9 s | 11.4, 19.0 ms |
| The WAL file not truncated below 8 MB | 14.7, 20.9 s | 13.1, 19.2 ms |
| That, and a checkpoint per 4 MB | 12.4, 22.5 s | 15.7, 26.1 ms |
| That file size, and 4 pages per step | 20.8, 27.9 s | 12.6, 29.4 ms |

## Light devices

A simulated device without rows cannot compute sketches. Empty ones would fetch whole chunks, far more than a real
device does. One device per process therefore downloads each set once and keeps only its sketches. They describe
the set as it was then, so light devices fetch somewhat more than real ones after a cold start. With one device per
process, every light device downloads everything.

## Joins

A set's deltas come from one table's row images, with no stored row on the node. A join needs its partners stored and
indexed on the node, and their keys on the device, so it stays a list. Its only limit was on the rows of one fetch. It
could grow through the stream, or through many small fetches, until its checkpoint exceeded the device's frame limit
and ended every connection. `limits.view_size_mb` now refuses it alone.
