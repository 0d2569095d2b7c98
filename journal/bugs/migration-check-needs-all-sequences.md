# The migration check needs to own each sequence that its role may update

Found by an independent test, by a model. A harmless file with `setval` fails the check with "must be owner of sequence". 0.4.0 passed it.

## Cause

The check gives each such sequence new storage, so that a rollback undoes `setval`.

## State

Open. Skipping the sequences of other owners would leave a `setval` on them in force, which was the worse bug.

Tests: `migration_check_needs_all_sequences.py`, which is expected to fail.
