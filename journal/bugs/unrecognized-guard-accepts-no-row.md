# An unrecognized guard accepted zero rows

**Found by:** the independent test of offline use, by a model.

**Symptom:** An offline edit by a row comparison, or by a citext, collated, deferrable, partial or expression key, matched no row and was confirmed.

**Cause:** The default row count came from the bound conditions, which hold only what a device can evaluate. Everything else fell back to "any number".

**Fix:** `mutation/target_rows.rs` reads the syntax tree against PostgreSQL's unique indexes. A strict pass proves one row. A loose pass finds forms that only resemble that, which need a `-- rows:`.
A plan of an earlier release keeps its id, and its function is generated with "at least one", so pending writes are covered. For an unclear form that holds only if it compares a version or is the only statement:
a first version would have rejected the usual "clear the old default, set the new one" when there was no old default.

Splitting row comparisons in the binder was considered and dropped: it would also change what the access check takes for a restriction. Suspending unclear stored definitions was dropped too,
because adding `-- rows: one` gives a new id, and the pending writes of the old one would wait for ever.

**Cost:** A stored plan does not say whether a redundant `-- rows: any` was written. Until it is deployed again, such a statement needs a row.

**Tests:** `row_comparison_guard.py`, `unique_key_not_a_guard.py`, `unrecognized_guard_survives_upgrade.py`, `row_counts.rs` of the catalog suite.
