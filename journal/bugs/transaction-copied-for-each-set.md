# One transaction was copied for each set and view that it entered

Found by the independent test of overload, by a model.

**How it showed.** An insert of 50 MB into 60 overlapping sets raised the node's memory from 51 MB to 4.5 GB.

**Cause.** The tracker built every set's records before any budget applied, and the store limited only each single log.
Views had the same flaw, because they were measured only after the transaction.

**Fix.** All sets' records of one transaction share a budget, and the sets beyond it catch up from the database. That
alone only moves the copies into the logs, so above `set_memory_mb` each log is cut to an even share, also at the end of
a load. At one and a half times the budget, the sets with the largest logs are rebuilt. Views are measured after every
8 MB that they get.

**Cost.** Such sets are read from the database again, and offline devices reconcile sooner instead of getting deltas.

**Tests.** `bulk_insert_is_copied_for_each_set.py`; `sets_beyond_the_byte_limit_of_one_transaction_catch_up_instead`;
`logs_that_together_exceed_the_budget_by_half_lose_their_sets`;
`transaction_that_enters_many_views_meets_the_memory_budget_before_its_end`.
