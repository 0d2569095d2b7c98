# Open: damage to a table of the attachments loses the unsent files

**Found by** a model's review of the journal and the manual.

**Cause.** `STORE-attachments` has no second copy of its tables.

**Fix.** None was built. The table of files follows from the chunks' digests and the writes' records, but SQLite cannot drop a damaged table, a
browser has no spare file to copy into, and damage to the chunks' own tree would remain.

**Test.** `damaged_table_loses_unsent_attachment.py` is expected to fail.
