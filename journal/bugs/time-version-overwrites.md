# A time as the version permitted an overwrite

An independent test of 0.4.0, by a model, found it.

**How it showed.** With `updated_at` as the version, the edit after a rejected one overwrites another writer. Each guard refuses an edit if
the row was updated after the time that the device passes. The office edits the note, and the offline device then edits it twice. The first
edit is rejected. The second passes the time of the first, and is applied. trigger_compares the statement sets `updated_at = now()`, the
device passes the shown value, and a trigger compares them statement_compares a trigger sets `updated_at`, and the WHERE compares it with
the time of the device's previous edit. This is the manual's "compares an argument with another value than the device showed", for which it
names no exception.

**Cause.** `MutationPlan::may_be_version` (crates/plan/src/mutation.rs) is false for every time and uuid, so neither
`list_written_arguments` nor `Call::has_unshown_guard` puts the write in doubt.

**Fix.** No type is exempt from [the rule](../dependent-write-rule.md).

**Cost.** A contested write with an undeclared trigger is rejected after a conflict.

**Test.** `time_version_overwrites.py`
