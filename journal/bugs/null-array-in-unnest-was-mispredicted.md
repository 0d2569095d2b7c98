# `IN (SELECT unnest(...))` of a NULL array was mispredicted

**Found by** an independent test, by a model, in its review of [a fix](named-rows-were-not-shown.md).

**How it showed.** An assignment showed NULL as exact, where PostgreSQL stores false.

**Cause.** The device's form read it as `= ANY` everywhere.

**Fix.** It does so only in a condition where NULL and false are the same.

**Test.** `null_array_in_unnest_is_mispredicted.py`.
