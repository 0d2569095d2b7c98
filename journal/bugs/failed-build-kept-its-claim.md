# A node that could not build a set kept the others from building it

Found by the independent test of overload, by a model.

**How it showed.** With one node's disk full, a healthy node waited for that node's snapshot, for up to 600 s.

**Cause.** A node claims the snapshot before its scan. It never released the claim, and each retry renewed it.

**Fix.** A failed load releases the claim, and the next attempt follows at least a second later.

**Cost.** One more statement per failed load.

**Test.** `failing_set_build_blocks_other_nodes.py`.
