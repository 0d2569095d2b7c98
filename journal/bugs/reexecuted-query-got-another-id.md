# The same SQL gave a re-executed query another id than in 0.4.0

Found by an independent test, by a model. A key could not move to a shard that was added after the upgrade, and after a restore, installed applications lost such a query for good.

## Cause

Several fixes corrected the reads and origins of a plan, and its id covers those.

## Fix

The catalog has the plan that 0.4.0 compiles, and so its id. If the exact plan differs, the deployment stores it as a renewal, which nodes serve as an adapted plan. A table counts as read whole only with a whole row or a text body, so an ordinary query needs none.

The cost is one download of the adapted catalog for a device with a bundled one.

Tests: `new_shard_lacks_released_reexecuted_query.py` and `restored_backup_lacks_released_reexecuted_query.py`.
