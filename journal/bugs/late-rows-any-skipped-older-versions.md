# A late `-- rows: any` did not reach older versions

Found by the independent test of the operator's tools, by a model.

**How it showed.** The upgrade made a `DELETE` by a partial key need its row. Adding the annotation afterwards repaired
only the newest version of the mutation.

**Cause.** Only the migration applied annotations to older versions.

**Fix.** Every deployment applies them to the statements that the upgrade has changed. It reads those from
`muster.mutations`: classifying them again would let a later index change an old mutation's meaning.

**Wrong guess.** A later version without a key also has `RowCount::Any`, and so removed the older one's guard, as an independent test showed
(`later_bulk_version_removes_guard.py`). Counting only a statement that would otherwise need a row missed the annotation of one by
the primary key, as the next independent test showed. The compiler now tells the deployment which statements have one.

**Cost.** A deployment reads all catalogs once more.

**Tests.** `late_rows_any_skips_older_version.py`, `rows_any_skips_changed_older_version.py`.
