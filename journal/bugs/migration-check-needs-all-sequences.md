# The migration check needed to own each sequence that its role may update

Found by an independent test, by a model. A harmless file with `setval` failed the check with "must be owner of sequence". 0.4.0 passed it.

## Cause

The check gives each such sequence new storage, so that a rollback undoes `setval`.

## Fix

The file's own calls go to a temporary function, which gives only its sequence new storage, and leaves one of another owner as it is. A call that the
replacement misses still locks every sequence. Skipping the sequences of other owners would have left a `setval` on them in force.

A stored function that names `setval` cannot be redirected, so a role that may run it must still own each sequence that it may update.

Tests: `migration_check_needs_all_sequences.py`.
