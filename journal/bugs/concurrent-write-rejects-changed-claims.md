# Another writer's commit between two trials rejects a write with changed claims

Found by an independent test, by a model. With a new `session_id`, valid writes are rejected as `claims_changed` while the office updates a row that their trigger counts in.

## Cause

Each trial is rolled back, which releases its locks, and the next has a new snapshot. Whole rows are compared.

## State

Open. Not attempted. The rows of the first trial could be locked before the trials are repeated.

Tests: `concurrent_write_rejects_changed_claims.py`, which is expected to fail.
