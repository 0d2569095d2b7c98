# A partial update counted as a skip

A review of [the rule](../dependent-write-rule.md), by a model, found it before a release.

**What failed, and why.** An edit whose guard holds is applied after a partial update that did what its device predicted (P1). It was on
0.4.0. There is no trigger. `status = coalesce(:status, status)` is `conditional`, so muster.run_observed_mutation (seen_versions.sql)
records a certain skip whenever the row is unseen, although the argument is not NULL and was stored.

**Fix.** Only the argument decides that form, so it is not conditional.

**Test.** `partial_update_rejects_next_edit.py`
