# A long array argument and a bulk update stall every large set, and end the node

Found by an independent test, by a model. With two sets of 12,000 ids and an update of 250,000 rows, another user's set stays behind, and the watchdog ends the node after 60 s.

## Cause

`Expr::CompareArray` searches the array for each row image. The router charges a test only by the row's size, and the tracker reports progress only between transactions.

## State

Open. Not attempted. The array needs an index that is built once per bound argument; a cache in the evaluator would thrash with many sets.

Tests: `array_argument_and_bulk_update_exit_node.py`, which is expected to fail.
