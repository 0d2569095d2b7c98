# A replay overwrites a value that was set again

Found by the independent test of the core, by a model.

**How it showed.** After one replay had read a row, the office changed its status and set it back. An older replay then
replaced that status, and nothing was reported.

**Cause.** Once a replay has recorded a row, later ones compare its columns by value.

**Fix.** None. The row is the same if the office has twice assigned another column instead, and the manual promises that
the replay is applied then. The change stream could tell these apart while a node is connected, but not a single
assignment of the same value. Nodes would have to store every update for 30 days, which was not built.

**Test.** `replay_overwrites_value_that_was_set_again.py`, which is expected to fail.
