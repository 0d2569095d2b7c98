# A non-ASCII name hid the code that reads a changed claim

Found by the independent test of the core, by a model.

**How it showed.** A trigger called `dépôt_courant()`. A part that was logged in depot 3 was charged to depot 4.

**Cause.** Code was split into names and folded to lower case by the database's locale. PostgreSQL's parser uses none.

**Fix.** `muster.list_words` follows the parser, also for a name with a quote. A node folds the code as it folds a claim's name.

**Cost.** None expected: the same texts are read.

**Test.** `non_ascii_function_hides_changed_claim.py`.
