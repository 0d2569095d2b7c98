# A write that always exceeded 10 s occupied a backend

Found by a model's review of the code and the journal. The device repeated it after at most 2 s, so it ran five sixths of the time until somebody discarded or rejected it.

## Cause

The backoff did not depend on what an attempt had cost.

## Fix

From its second timeout in a row, the device pauses for twice the attempt's duration, at most 20 s. The write then runs a third of the time, and still continues within 30 s of a repair. A discard or a verdict ends the pause.

It is not rejected: a missing index or an overloaded primary gives the same error, and the user would lose the write. A longer limit would let it hold row locks for minutes. Devices of 0.4.0 keep their 2 s.

Tests: `write_that_always_exceeds_the_time_limit_pauses_until_it_is_discarded`.
