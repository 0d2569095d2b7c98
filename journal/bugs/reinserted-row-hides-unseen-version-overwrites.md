# A row that was inserted again hid an unseen version

A review of [the rule](../dependent-write-rule.md), by a model, found it before a release.

**What failed, and why.** DW3: the edit after a rejected one overwrites no other writer, if an earlier write has moved its row to another
partition. It did not on 0.4.0. PostgreSQL counts that update as a deletion and an insert. muster.run_observed_mutation (seen_versions.sql)
marks only a table with updates as unchecked, so the copy of the office's version counts as the device's own insert. A function that deletes
a row and inserts it again does the same.

**Fix.** If a write deletes a row that may be unseen, the tables into which it inserts are unchecked.

**Test.** `reinserted_row_hides_unseen_version_overwrites.py`
