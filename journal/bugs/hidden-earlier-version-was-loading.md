# After an update, a changed claim made a list `loading` and not `hidden`

**Found by** the independent test of the clients, by a model.

**Cause.** The list showed its earlier, derived version. Only the inputs of the current version decided whether it was hidden.

**Fix.** A query without rows is also `hidden` while the claims do not cover an input of the version that it last showed.

**Cost.** None expected: those inputs were already looked up.

**Test.** `earlier_version_is_loading_in_place_of_hidden.py`.
