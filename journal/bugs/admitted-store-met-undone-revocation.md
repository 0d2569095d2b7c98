# A newly admitted store could meet a revocation that was already undone

**Found by** reading, by a model, after `a_store_that_is_pointed_at_another_database_is_refused_and_loses_nothing` had timed out once at
a load average of 300. That run's cause is not proven.

**Cause.** A node applied a new database id before it had reloaded the revocations of the same poll.

**Fix.** It applies the ids afterwards.

**Cost.** None expected: only the order changed.

**Test.** That test, which does not force the race.
