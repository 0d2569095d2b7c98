# A duplicate was taken for a sequence that is behind, and waited for ever

Found by an independent test, by a model. It happened with two equal children of a new parent with a generated key, and with a unique index that has `INCLUDE (id)`.

## Cause

A duplicate counted as a sequence's if its key differed between two attempts, or if any column of the index had a sequence.

## Fix

Only key columns count. A key that differs proves nothing if both attempts fail at the same later row of the table, which PostgreSQL's counters show: a sequence that is behind fails at its first value.

Tests: `duplicate_under_generated_parent_waits.py`, `duplicate_in_covering_index_waits.py`, and `write_error_cases.py`.
