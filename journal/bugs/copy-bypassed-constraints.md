# A move's copy bypassed constraints

An independent test, by a model, found it. The target had duplicates under a deferrable constraint, a reference to another tenant's row, or
a number that its sequence issued again.

**Cause.** The comparison knew only validated foreign keys of whole tables, and sequences that fill a number directly.

**Fix.** It checks every foreign key, also of a partition, each deferrable unique or exclusion constraint, and the ranges of sequences in
defaults. A duplicate that is uncommitted on the target during the check of a changed row is still missed.

**Cost.** One index lookup per row and deferrable constraint.

**Tests.** `move_duplicates_deferrable_unique_value.py`, `move_ignores_not_valid_foreign_key.py`,
`move_ignores_sequence_of_formatted_number.py`, `key_move_proof_cases.py`.
