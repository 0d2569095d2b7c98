# An update of an unchanged key superseded inserts

An independent test of 0.4.0, by a model, found it.

**How it showed.** after a restore, an ORM's save of an unrelated row makes every replayed insert into that table `superseded`. The save
assigns a unique column its present value, so the table loses no row and no key. `muster_deletion` is a statement trigger on `UPDATE OF`
that column, and `muster.record_deletion` (schema/migrations/15_restore_rule.sql) records a deletion for it.

**Fix.** A row trigger records an update only if a key column differs. A partitioned table keeps the statement trigger, because a moved row
fires no update trigger.

**Cost.** Each update of a watched table compares its key columns for 30 days.

**Test.** `update_of_unchanged_key_supersedes_inserts.py`
