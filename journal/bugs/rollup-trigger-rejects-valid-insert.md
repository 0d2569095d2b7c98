# A trigger's insert counted as a skip

A review of [the rule](../dependent-write-rule.md), by a model, found it before a release.

**What failed, and why.** A valid insert whose trigger adds to a shared total is applied, if no write was rejected (P1, DW2). It was on
0.4.0. The trigger's upsert inserts a total for the first write. muster.run_observed_mutation (seen_versions.sql) tests only `updated +
deleted = 0`, so it records a possible skip of a table that the code has changed. The next write adds to a total that a colleague has
changed, and is `dependency_rejected`.

**Fix.** An insert counts as a change of its table.

**Test.** `rollup_trigger_rejects_valid_insert.py`
