# During a rolling upgrade, an edit is rejected over its device's own version

Found by an independent test, by a model. While a node of 0.4.0 serves after the new deployment, a device of 0.4.0 has an edit after a rejection `dependency_rejected`.

## Cause

Such a device sends no basis for its first pending write, and only a new node adds one. That write's version is then unchecked.

## State

Open. Not attempted.

Tests: `released_node_rejects_edit_of_own_version.py`, which is expected to fail.
