# A write with 40,000 keys hangs its device

Found by an independent test, by a model. `mutate` does not return within 30 s, and the device answers nothing meanwhile.

## Cause

The filter is tested on every row, and `Expr::CompareArray` searches the keys for each.

## State

Open. Not attempted. It shares its fix with [the node's stall](long-array-argument-stalls-large-sets.md).

Tests: `long_key_list_hangs_device.py`, which is expected to fail.
