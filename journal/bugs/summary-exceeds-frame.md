# The summary of a long list exceeds the frame

Found by an independent test, by a model. With 1.8 million rows and `view_size_mb = 1024`, the node closes each connection of the device after a restart.

## Cause

The device sends one `Summary` with about 5 bytes for each row.

## State

Open. Not attempted. The device could ask for the whole list instead.

Tests: `summary_of_long_list_exceeds_frame.py`, which is expected to fail.
