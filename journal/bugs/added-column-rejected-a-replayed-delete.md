# An added column rejected a replayed delete

Found by the independent test of the operator's tools, by a model.

**How it showed.** An uncontested delete was `superseded` if a column was added after an earlier replay had changed its row.

**Cause.** The row's record had no hash for the new column, as for one that another writer has changed.

**Fix.** The second kind now has the hash null. A row whose last writer is a replay gets the hashes of its new columns,
unless one has also gone, as in a rename.

**Cost.** One statement when a replay finds such a row.

**Test.** `added_column_rejects_replayed_delete.py`.
