# A series of writes keeps a hold

**Found by** a review of the manual, by a model.

**How it shows.** While one write to a join's tables was always undecided, the query stayed held, with a reassigned row.

**Cause.** Each checkpoint tested the removed row against all pending writes, also those that were made after it had left.

**Fix.** The query remembers the last write at the time when each row first left. Once that is decided and the row is still gone, it is no reason to hold. Other rows that leave meanwhile can extend the hold, each once. Advancing to the oldest withheld checkpoint would avoid that, but needs the staged changes by checkpoint, and was not built. A restart forgets these ids.

**Cost.** If a later write brings the row back, it leaves and returns, as it does when the write is made just after the checkpoint. The histories' rule `Flicker` accepts that case only.

**Test.** `hold_ends_with_the_writes_that_were_pending_when_it_began`.
