# The trials of changed claims compared columns, and not rows

Found by an independent test, by a model. `SET is_default = (depot_id = :auth_depot_id)` from depot 3 was confirmed under depot 4, and marked the other row.

## Cause

Each column's values were sorted by themselves, so that generated values could be told apart.

## Fix

The rows are compared too, without the columns that differ and are judged by themselves.

Tests: `permuted_values_hide_changed_claim.py`.
