# The limits of generated keys after a restore

**Found by** a model's review of the manual, whose list of limits had no tests. They are now in `replay_limits.rs`.

**Fixed.** A write to a replayed row was `superseded` if PostgreSQL had restarted or failed over between the insert and the
write. A replayed key was valid only for the epoch that first issued it, because the restored database cannot know whether
two lost epochs had a restore between them. A node knows: it keeps its last eight epochs without a restore, and records them
in `muster.earlier_epochs` when it finds one. Without such a node the write is still rejected and reported.

**Cost.** Up to 36 rows per restore.

**Open.** The first three are silent, and the others are reported.

| Case | Why it stays |
|---|---|
| The application kept a key outside the results, as in a draft | The call equals one that means the row which has the key now, and that must be applied. |
| Another program takes keys from a sequence that is not the column's default | The schema equals one with natural keys, where a pending increment of a row that the office has edited must be applied. |
| A key is stored in a column with no foreign key and another name | It equals a quantity with that value. |
| A write took several values of a sequence while another writer did | A session has only its last value. Finding the others needs a read of the tables in each write, which was [removed for its cost](recorded-effect-read-tables-and-catalogs.md). |
| A counter's last row is edited after the restore | An update and an insert both leave only a new `xmin`, and a counter has no mark. |
