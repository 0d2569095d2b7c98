# A value that was set back counted as a skip

A review of [the rule](../dependent-write-rule.md), by a model, found it before a release.

**What failed, and why.** An edit without a guard is applied after an applied write of another row (P1, DW2). It was on 0.4.0. A transaction
starts job 1 and reopens it. muster.run_observed_mutation (seen_versions.sql) compares the row before and after the whole write with the
first call's argument, and concludes that the `updated_at` trigger has kept a value. That skip counts as a rejection of every row. A trigger
that trims an argument to the stored text does the same.

**Fix.** Only the last statement on a row is compared. A trigger that trims an argument to the stored text still counts as a skip unless it
is declared.

**Test.** `restored_value_rejects_edit_of_other_row.py`
