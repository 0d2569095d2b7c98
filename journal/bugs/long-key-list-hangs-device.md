# A write with 40,000 keys hangs its device

Found by an independent test, by a model. `mutate` does not return within 30 s, and the device answers nothing meanwhile.

## Cause

The filter is tested on every row, and `Expr::CompareArray` searches the keys for each.

## Fix

The filter still runs on every row, but uses [the array's index](long-array-argument-stalls-large-sets.md).

Tests: `long_key_list_hangs_device.py`.
