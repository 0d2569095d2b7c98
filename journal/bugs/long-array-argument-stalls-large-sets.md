# A long array argument and a bulk update stall every large set, and end the node

Found by an independent test, by a model. With two sets of 12,000 ids and an update of 250,000 rows, another user's set stays behind, and the watchdog ends the node after 60 s.

## Cause

`Expr::CompareArray` searches the array for each row image. The router charges a test only by the row's size, and the tracker reports progress only between transactions.

## Fix

An array of 32 or more elements builds a sorted index of its elements' hashes at its second search, and its clones share it. `= ANY`, `<> ALL`, `@>`, `<@` and `&&` use it, and a widening cast keeps it.
A cache in the evaluator would thrash with many sets, so the index belongs to the value. It costs 8 bytes per element. `array_search.rs` compares it with the search of each element.

An inequality, a nondeterministic collation, or an array that an expression computes for each row still takes linear time, and the tracker still reports progress only between transactions.

Tests: `array_argument_and_bulk_update_exit_node.py`.
