# A version in a key permitted an overwrite

An independent test of 0.4.0, by a model, found it.

**How it showed.** If the integer version is also part of another table's key, the edit after a rejected one overwrites another writer. A
trigger refuses an edit that is not based on the current revision. The office edits the note once, and the offline device twice. The first
edit is rejected, and the second is applied. deletes_draft the mutation also deletes the draft with the key (note, base revision)
has_foreign_key (id, base_revision) references the table of revisions

**Cause.** `MutationPlan::may_be_version` (crates/plan/src/mutation.rs) exempts an argument that is in any statement's key, and
`muster.describe_hidden_guards` (crates/postgres/src/procedures/hidden_dependencies.sql) one that is stored in any foreign key's column.

**Fix.** Under [the rule](../dependent-write-rule.md), undeclared code is a guard whatever the arguments are.

**Cost.** A contested write with an undeclared trigger is rejected after a conflict.

**Test.** `version_in_key_overwrites.py`
