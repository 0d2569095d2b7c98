# A rejection reports `1.10` in a document as `1.1`

Found by an independent test, by a model. A retry with the reported arguments stores an equal number with another text.

## Cause

`MutationPlan::format_arguments` uses `to_json`, which [drops trailing zeros](../exact-json.md).

## State

Open. Not attempted. `to_exact_json` there would give Rust programs a raw value where they read a number today, so a rejection needs both forms.

Tests: `rejection_drops_zero_of_json_number.py`, which is expected to fail.
