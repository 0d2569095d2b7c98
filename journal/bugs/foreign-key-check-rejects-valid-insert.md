# A foreign key's check counted as a skip

A review of [the rule](../dependent-write-rule.md), by a model, found it before a release.

**What failed, and why.** A valid insert whose trigger subtracts from a shared stock is applied, if no write was rejected (P1, DW2). It was
on 0.4.0. The first write uses no part, so its trigger runs no statement. muster.run_observed_mutation (seen_versions.sql) takes the scan of
the foreign key's check for a read by undeclared code, and records a possible skip. The next write subtracts from another row, which a
colleague has changed, and is `dependency_rejected`.

**Fix.** The scans of an insert's foreign keys are subtracted, if their columns are not NULL.

**Test.** `foreign_key_check_rejects_valid_insert.py`
