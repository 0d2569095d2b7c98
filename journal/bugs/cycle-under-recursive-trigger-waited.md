# A write that made a cycle under a recursive trigger waited for ever

Found by an independent test, by a model. Moving a node under its own child overflowed the stack (54001), and blocked the device.

## Cause

That error rejects a write if it succeeds with a trivial argument and changes no fewer rows. The endless recursion had changed hundreds.

## Fix

For 54001, one row per statement suffices. A trigger that recurses for every argument still makes the write wait. One that is broken only for some now rejects it.

Tests: the case `cycle_is_rejected` of `write_outcome_cases.py`.
