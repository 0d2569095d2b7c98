# Snapshots went to a percent-encoded directory

Found by an independent test, by a model.

**How it showed.** With `set_snapshots.url` ending in `données`, the node created `donn%C3%A9es` beside it.

**Cause.** The parsed path was formatted as text, which the object store encoded again.

**Fix.** The two ids are appended to the parsed path.

**Cost.** Such a node scans each set once after the upgrade.

**Test.** `snapshot_directory_is_percent_encoded.py`.
