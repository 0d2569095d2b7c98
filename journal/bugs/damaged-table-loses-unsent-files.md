# Damage to a table of the attachments lost the unsent files

**Found by** a model's review of the journal and the manual.

**How it showed.** One zeroed sector in the root of a table of `STORE-attachments` kept every unsent photo from being uploaded.

**Cause.** SQLite reaches a row only through its b-tree, and the file has no second copy.

**Fix.** A native opening checks the tables of files and uses, and counts the chunks of each unsent file. After damage it reads the records of
every page by itself, and copies them to a new database, which replaces the old one by a rename. A file whose row is lost gets its state from an index,
and its hash from its chunks. A lost use gets its key from an index, and its proof from the file.

| Considered | Why not |
|---|---|
| Creating the table again, as the queue does | With `auto_vacuum`, SQLite cannot move a page whose parent is damaged, so later deletions fail. Unreachable chunks would outlast an erasure. |
| Rebuilding the damaged page from the pointer map | It needs a case per kind of page, and none for the schema. |

**Cost.** Each opening reads both small tables and one page per eight unsent chunks. A salvage needs room for a copy of the
unsent files. The files whose chunks begin in a damaged page are `damaged`.

**Test.** `damaged_table_loses_unsent_attachment.py`. In its first run, a damaged index hid chunks without an error, which is why the opening counts them.
