# An exception in one Kotlin query's `createRow` left a ghost in another flow

**Found by** the independent test of the clients, by a model. It was a regression of [the grouping of flows](kotlin-flows-show-different-states.md).

**Cause.** The changes of all flows were taken together. An exception dropped those that were not converted yet, and
their flows applied the next differences to the wrong rows.

**Fix.** An exception ends only the flow whose row has caused it.

**Cost.** None expected: the same work is done.

**Test.** `kotlin_failed_row_corrupts_other_flow.py`.
