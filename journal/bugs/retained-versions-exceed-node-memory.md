# Retained versions exceeded the node's memory budget

Found by an independent test, by a model. A node with `view_memory_mb = 128` took 1,262 MB, and reported 29.

## Cause

`VersionStore::get_memory_bytes` counted 32 bytes for each entry of a retained version, whatever its rows' size. The latest version counted for nothing,
although it keeps the old rows of a view without subscribers, and all rows of a cleared one.

## Fix

Each version knows the memory of the entries that its predecessors stopped pointing to, also those that were fetched again with the same content. The difference
between two live versions bounds what the older one holds alone, whether a session or the store holds it. A view without subscribers also counts the entries that it has
dropped since its last version. One view's retained versions take at most 16 MB plus twice its size, so they do not evict the other views.

## Cost

The count is an upper bound: a row that changes many times counts each time, up to the version's size. So a node near its budget evicts sooner. A device whose version was evicted sends a summary.

Tests: `retained_versions_exceed_node_memory.py`, `rows_that_only_earlier_versions_have_count_as_memory`.
