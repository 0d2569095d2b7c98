# A column named `source` blocked a write in doubt

Found by an independent test, by a model. After a rejection, a write whose trigger read a table with that column waited for ever with 42809. No release has this.

**Cause.** The query for phantoms selected a whole row by its alias, `source`, and a column of that name takes precedence. A table named `traced` hid another alias in the same way.

**Fix.** It selects `own.*` with a cast, and each table has an alias.

**Test.** `source_column_blocks_checked_write.py`
