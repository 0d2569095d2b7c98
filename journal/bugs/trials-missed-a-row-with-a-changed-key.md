# The trials of changed claims missed a row whose key had changed

Found by an independent test, by a model. A write from depot 3 was stored in depot 4 if a trigger normalized its key, or a `timestamptz(0)` rounded it.

## Cause

The row was read by the key in the arguments, and a missing row was an empty effect.

## Fix

Unless the transaction has written the row at that key, the trial searches the table for it, as for a trigger's rows. The write is rejected if the search fails.

Tests: `normalized_key_hides_changed_claim.py`, `rounded_key_hides_changed_claim.py`.
