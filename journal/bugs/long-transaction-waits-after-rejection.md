# A long transaction waited after a rejection

An independent test of 0.4.0, by a model, found it.

**How it showed.** After an unrelated rejection, a valid transaction of 100 calls never gets a verdict, and blocks all later writes of its
device. The table has only a trigger that sets `updated_at`, and the office has changed another column of one row. The transaction takes 0.2
s without the rejection. With it, 10 calls took 1.5 s, 20 took 4.7 s, and 100 exceed the 10 s of a push at every attempt (57014).

**Cause.** `muster.are_only_stored` (crates/postgres/src/procedures/trigger_guards.sql) runs about four trials for each stored argument of
each call, and each trial runs all calls. The cost is quadratic, and a push's time limit makes the write wait.

**Fix.** [The rule](../dependent-write-rule.md) has no trials.

**Cost.** A contested write with an undeclared trigger is rejected after a conflict.

**Test.** `long_transaction_waits_after_rejection.py`
