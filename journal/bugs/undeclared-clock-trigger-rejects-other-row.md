# An undeclared clock trigger rejects the edit of another row

A review of [the rule](../dependent-write-rule.md), by a model, found it before a release.

**What failed, and why.** After one rejection, an unchanged application's edit of another row, without a guard, is applied (DW2, OPS-4). It
was on 0.4.0. The table has only an `updated_at` trigger. Without `-- no version:`, that is a guard on every row (guards.sql), so each later
write of the backlog whose row anybody has changed is `dependency_rejected`. docs/dependent-writes.md describes this, but an upgrade neither
refuses nor exempts the application.

**Open.** No observation tells this trigger from one that compares a version. `-- no version:` does, and `muster check` prints it.

**Test.** `undeclared_clock_trigger_rejects_other_row.py`
