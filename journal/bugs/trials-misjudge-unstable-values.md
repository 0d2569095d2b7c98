# Trials misjudge values that differ between runs

Found by the independent test of writes, by a model.

**How it showed.** `depot || '-' || nextval(...)` got the newer depot. After a harmless change of a claim, 130 of 300
writes of a rounded `clock_timestamp()` were rejected.

**Cause.** A column that differs between two equal trials is ignored, and one that is equal in both counts as
deterministic.

**Fix.** None yet. Rejecting every unstable assigned column would reject each insert with `gen_random_uuid()` after a
promotion.

**Cost.** None.

**Tests.** Expected to fail: `trial_misses_changed_claim.py`; `rounded_clock_rejects_write_after_claim_change.py`.
