# The summary of a long list exceeded the frame

Found by an independent test, by a model. With 1.8 million rows and `view_size_mb = 1024`, the node closed each connection of the device after a restart.

## Cause

The device sent one `Summary` with about 5 bytes for each row.

## Fix

A summary has at most 1,048,576 entries. The device removes the others when it applies the answer, in which the node sends those that still match. Nodes are unchanged.
A limit on the node would not do: it does not know how long the device's list is.

## Cost

The rows beyond that limit are downloaded again. An application with an SDK up to 0.4.0 still has the bug.

Test: `summary_of_long_list_exceeds_frame.py`.
