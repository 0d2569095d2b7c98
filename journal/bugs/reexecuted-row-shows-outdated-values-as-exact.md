# A re-executed row showed outdated values as exact

**Found by** an independent test, by a model.

**How it showed.** A row had a new quantity beside the old total, and a new product id beside the old name, with no column marked.

**Cause.** Every unchanged column of every table with a key counted as exact, generated ones too.

**Fix.** Only the stored columns of the written row are exact, and none if two joined rows are written.

**Cost.** More columns are marked as predicted.

**Test.** `reexecuted_row_shows_outdated_values_as_exact.py`.
