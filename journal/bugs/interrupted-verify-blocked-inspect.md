# Interrupted verifications blocked `muster inspect`

Found by the independent test of the operator's tools, by a model.

**How it showed.** After four interrupted runs of `muster verify`, `muster inspect` said that no device was connected.

**Cause.** A node took at most four requests of any kind, and the command counted a node without an answer as one
without devices.

**Fix.** A node takes every request, and only verifications wait for one of four permits. The command no longer says so
unless every node has answered.

**Cost.** An interrupted verification still runs to its end.

**Tests.** `interrupted_verify_blocks_inspect.py`.
