# A late `-- rows: any` did not reach older versions

Found by the independent test of the operator's tools, by a model.

**How it showed.** The upgrade made a `DELETE` by a partial key need its row. Adding the annotation afterwards repaired
only the newest version of the mutation.

**Cause.** Only the migration applied annotations to older versions.

**Fix.** Every deployment applies them to the statements that the upgrade has changed. It reads those from
`muster.mutations`: classifying them again would let a later index change an old mutation's meaning.

**Cost.** A deployment reads all catalogs once more.

**Tests.** `late_rows_any_skips_older_version.py`.
