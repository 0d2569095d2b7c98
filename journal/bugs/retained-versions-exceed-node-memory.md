# Retained versions exceed the node's memory budget

Found by an independent test, by a model. A node with `view_memory_mb = 128` took 1,262 MB, and reported 29.

## Cause

`VersionStore::get_memory_bytes` counts 32 bytes for each entry of a retained version, whatever its rows' size.

## State

Open. Not attempted. The bytes removed between two live versions follow from their `changed_byte_count`. A truer count evicts versions earlier, so it must be measured in a storm.

Tests: `retained_versions_exceed_node_memory.py`, which is expected to fail.
