# Repairing a store's schema

## The problem

The queue's tables had copies, but SQLite reads none of them without the file's header and `sqlite_schema`. One damaged sector there stranded every pending write.

## Options

| Option | Verdict |
|---|---|
| A second, checksummed log of every write | It would also save damaged arguments, but is a second store that must follow sign-out, the reserve and the browser's file list. |
| The schema's pages in a side file | A user who restores only `STORE` pairs it with another store's root pages, and the repair would destroy a healthy file. |
| Infer the root pages from the pages' contents | A guess. |
| A copy of the schema in one page of the same file | Chosen. It moves with the file, has no user data, and commits with each change of the schema except `VACUUM`. |

The repair finds that page by its shape: one cell, with rowid -1, at a fixed offset, and with a checksum. It then writes a new first page through SQLite's VFS,
which needs unsafe code, inserts the schema's rows, rebuilds damaged tables and vacuums. A crash after the first step leaves an empty schema in a
file of several pages, which counts as damage and not as a new store.

## Results

Each of the 8 sectors of every page of a store with 41 pending writes was zeroed, and inverted. The store opened each time, pushed all 41, and passed `integrity_check` after
another write. Writes went as `damaged` only if the sector was in a page of `mutations`. In Chromium, the first sector of each page was zeroed.

One case first failed with "out of memory": SQLite reports that for a cell whose damaged size exceeds 2 GB. The check now stops at its first problem, and a scan ends at such a cell.

## Limits

- A crash between `VACUUM` and the copy's update leaves an outdated copy until the next opening. If the header is intact, the schema's cookie shows that, and nothing is changed.
- A store has the copy only after its first opening by this version.

## A page that `integrity_check` accepts

An outside check flipped the leaf bit of the empty index `withdrawable_mutations`. The page then is an interior one whose only child is
page 0, which `integrity_check` accepts, while every read of it fails. The store opened, and never pushed. The check now also scans each
partial index. Other indexes were already counted.
