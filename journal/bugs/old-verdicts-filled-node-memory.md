# A node held all of a device's rejections and write streams

Found by a model's review of the code. With 20,000 old rows of each, one device took 5.6 MB of views, outside every limit, and each of its writes made the node decode them all.

## Cause

Those rows are never deleted, and the two views of a session selected them by the device alone.

## Fix

Those views fail above 1,000 rows. The session then subscribes to the streams of its `Hello`, and to their rejections after the last verdict that the device has, rounded down to a multiple of 1,000. A checkpoint in a new epoch must still have every rejection, because released devices withdraw those that it lacks. The node holds them only until that checkpoint.

| Option | Verdict |
|---|---|
| Delete old rows | A store that is restored from a backup needs them |
| The newest rejections by time | A clock that steps back would hide a rejection, which the device takes for an applied write |
| The narrow views for every device | Their parameters change with each start of the application, so the storm would fetch two more views per device |

Cost: none below 1,000 rows. Above, a node's first session of the device has one fetch that fails, and every 1,000 writes take one more fetch.

Tests: `old_verdicts_fill_node_memory.py`; `promises_hold_when_nodes_hold_only_the_verdicts_that_devices_can_lack`, which fails at seed 9 if the first sequence is one too high.
