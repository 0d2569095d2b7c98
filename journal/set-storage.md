# Large sets on the device

## Problem

A tablet holds 9.4 million rows in four sets. They must not be in memory, a partial download must survive a kill
without being shown, and two sets change with every closed job.

## Options

Only the last was built. The others were rejected on the estimates given, except for the bulk insert, which
`docs/large-sets.md` measures as the upper bound of the first.

| Option | Against it |
|---|---|
| One SQLite row per entry | Showing the old set during a download needs two copies or a version per row. Comparing with a manifest reads every row. |
| Compressed chunks, plus a table of changed rows | Cheaper deltas, but every read merges two sources, chunk hashes go stale, and it needs compaction. |
| Copy-on-write compressed pages | A changed row rewrites its page: about 20 kB and an estimated 0.5 ms (see below). |

With pages, a download stores the node's bytes as they are, a manifest is compared by metadata alone, and sets
share pages. Deltas are buffered up to 8 MB and applied in key order, so that a page is rewritten once per buffer.

There is one working list of pages, changed in place, and no separate download area. Whatever it holds (half a
download, another parameter's rows) is a valid start for the next manifest, because each chunk's hash is checked.

## Indexes

A B-tree per column would take 7.5 million random inserts. Bloom filters per page need about 15 MB of memory for
one column, and trigrams saturate them. FTS5 with one document per page writes sorted runs, and needs no versions
because pages are immutable. It has 6-grams as well as trigrams, since a page of 100 names contains most trigrams.

Derived queries are evaluated on the next pages before those are shown. Afterwards, a confirmed write would have
left the overlay before the scan found it.

## Light devices

A simulated device without rows cannot compute sketches. Empty ones would fetch whole chunks, far more than a real
device does. One device per process therefore downloads each set once and keeps only its sketches. They describe
the set as it was then, so light devices fetch somewhat more than real ones after a cold start.

## Rewriting pages was the wrong guess for a storm

In a storm nearly every page of `region_assets` changes in every round. At full scale, devices that store their
sets took 5 to 32 s to settle where light ones took 1 s. A changed page now shares its predecessor's compressed
entries and stores up to 8 kB of positional edits, so a read still has one source and the page's hash stays current.

Catching up on 3,000 changed assets of 780,000, the two builds alternating:

| | Time | CPU | Written |
|---|---|---|---|
| Rewriting | 2.23, 1.79, 1.84 s | 1.62, 1.44, 1.50 s | 105, 113, 107 MB |
| Edits | 0.78, 0.72, 0.55 s | 0.72, 0.52, 0.47 s | 23, 19, 18 MB |

Each new page was also tokenised again, although closing a job changes no indexed field. A page now keeps its
predecessor's document in that case; the gain of this alone was not measured.

## Open

- Lookups miss 5 ms because a page is large: sizes are exponential, so the page of a random row averages 128 kB.
  Smaller pages, or an index that names the row, are the next things to try.
- A write can wait 0.7 s during indexing. The suspect is an FTS5 merge inside one step; it was not profiled.
- `column = NULL` looked up the encoded NULL and read every page that has one: p99 449 ms, and 3.6 ms since.
