# A deletion hid an unseen version

A review of [the rule](../dependent-write-rule.md), by a model, found it before a release.

**What failed, and why.** DW3: the edit after a rejected one overwrites no other writer, if an earlier deletion has updated its row. It did
not on 0.4.0. The device deletes job 2, and ON DELETE SET NULL updates job 1, which the office has edited. muster.run_observed_mutation
(seen_versions.sql) tests `accessed.updated > accessed.row_count`, where `row_count` includes the deleted target, so the new version of job
1 counts as seen. An AFTER DELETE trigger that updates the parent row does the same.

**Fix.** Updates and deletions together are compared with the number of targets.

**Test.** `deletion_hides_unseen_version_overwrites.py`
