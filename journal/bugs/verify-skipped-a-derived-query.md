# `muster verify` checked nothing for a derived query

Found by the independent test of operations, by a model.

**How it showed.** `--query` with a derived query reported 0 views and succeeded.

**Cause.** A node has only the view of its parent.

**Fix.** The command checks the parent.

**Cost.** None.

**Tests.** `verify_skips_derived_query.py`.
