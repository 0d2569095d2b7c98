# A rejection held every list for a whole backlog

**Found by** an independent test, by a model.

**How it showed.** The first write of a backlog was rejected, and the last one edited the same row. At 200 kbit/s every list stayed `stale` for over 45 s, with its reassigned rows. A form that saved a reassigned row faster than the round trip extended the wait for ever.

**Cause.** [The wait for that row's later verdict](row-leaves-with-rejection-and-returns.md) had no deadline.

**Fix.** It ends after 20 s. It starts only for a column of a condition or of a window's order, or of a query that is counted or that another reads.

**Cost.** After that time, a row that only the rejected write had admitted can leave and return. That needs another cause of its membership, whereas the stall was certain.

**Test.** `a_rejection_that_waits_for_a_later_verdict_lets_the_lists_advance_within_30_s`, `a_rejection_of_a_column_that_no_condition_reads_waits_for_no_later_verdict`.
