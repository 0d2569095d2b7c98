# A replayed upsert by a unique column was `superseded` with no other writer

**Found by** the independent review of the fixes for restores, by a model: 28 of 40 confirmed updates. 5416902 applies them.

**Cause.** An upsert with a generated key returns the key of the row that it updates, and that row also became a target as if it were
new. If that target was checked first, it replaced the record of the backup's values.

**Fix.** A row that is a target with an old version is no inserted one.

**Cost.** None expected: one comparison of a replay's targets.

**Test.** `replayed_upsert_by_unique_column_is_superseded.py`.
