# Trials misjudge values that differ between runs

Found by the independent test of writes, by a model.

**How it showed.** `depot || '-' || nextval(...)` got the newer depot. After a harmless change of a claim, 130 of 300
writes of a rounded `clock_timestamp()` were rejected.

**Cause.** A column that differs between two equal trials is ignored, and one that is equal in both counts as
deterministic.

**Fix.** A column that differs between trials rejects the write if a changed claim is among its inputs: its expression,
its default, or a `BEFORE` trigger that assigns it. A real run that differs from the trials is rolled back and followed by
another trial. A clock cannot be equal before and after a run and different in it. Code that names `random` gets 32 trials.

**Option that was dropped.** Rejecting every unstable assigned column would reject each insert with `gen_random_uuid()`
after a promotion.

**A regression of the first fix,** found by its independent test, by a model: `job.id || nextval(...)` had every claim of its
`WHERE` as an input, so a longer list of depots rejected it. Those count only if the arguments do not give the source's
key (`unrelated_claim_rejects_numbered_insert.py`).

**Limits.** A time or a UUID that a trigger assigns is taken for a stamp, since that trigger often also checks a role.

**Cost.** One more trial for a write that is rejected for its values. An expression that only tests a changed claim and
also draws a number rejects its write.

**Tests.** `trial_misses_changed_claim.py`; `rounded_clock_rejects_write_after_claim_change.py`.
