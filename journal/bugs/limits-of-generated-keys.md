# The limits of generated keys after a restore

**Found by** a model's review of the manual, whose list of limits had no tests. They are now in `replay_limits.rs`.

**Fixed.** A write to a replayed row was `superseded` if PostgreSQL had restarted or failed over between the insert and the
write. A replayed key was valid only for the epoch that first issued it, because the restored database cannot know whether
two lost epochs had a restore between them. A node knows: it keeps its last eight epochs without a restore, and records them
in `muster.earlier_epochs` when it finds one. Without such a node the write is still rejected and reported.

**Cost.** Up to 36 rows per restore.

The keys that Muster cannot recognize have [their own page](restore-issued-keys-twice.md).

**Open.** A function's row gets a new key in a replay if that is random, or one of several values of a sequence that another writer used
meanwhile. The writes that name the old key are reported. A fix needs the keys of the first run, which no statement returns.

**Tried.** A prototype in SQL searched for the new row by its `xmin` after each insert, in a table of 300,000 rows, on a busy machine.

| Search | Found | Per insert |
|---|---|---|
| The last 32 pages, in a table that has only grown | 500 of 500 | 0.2 ms |
| The same, after 1% of the rows were deleted and vacuumed | 0 of 500 | 0.16 ms |
| The whole table | 20 of 20 | 20 ms |

The short search fails in any table with free space, and the full one brings back [a cost that was itself a
bug](recorded-effect-read-tables-and-catalogs.md). Neither went into the product. The change stream has the rows, but does not say which
write inserted them, and a replay would still have to translate each old key in later arguments. That is left to try.
