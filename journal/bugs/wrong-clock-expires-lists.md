# One minute with a wrong clock deleted closed lists

**Found by** the independent test of offline use, with a preloaded library that set the clock back by a year.

**Cause.** Retention compared wall-clock times. A period that began in the past, or was checked in the future, was over
at once. Decided writes, which a replay needs, expired in the same way.

**Fix.** The store keeps a lower bound of the time, from its running time and the database's receipts. A period starts
at the later of that and the wall clock, and ends by the earlier. A decided write also stays while its receipt is recent.
Running time alone was rejected, because a phone that runs 20 minutes a day would keep its decided writes for over a year.

**Cost.** A device that never writes keeps closed lists longer, within the limit of 1,000. So does one whose clock was in
the future when a period began.

**Tests.** `wrong_clock_expires_lists.py`, `a_wall_clock_that_is_wrong_for_a_while_ends_no_retention_period`.
