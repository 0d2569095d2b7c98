# A large set with a collated order failed at the row limit of lists

Found by the independent test of links, by a model.

**How it showed.** A set of 2,050,000 rows had the status `error` once a derived query sorted its text under a linguistic
collation.

**Cause.** The engine holds such a set, and applied `view_row_count_max` to it.

**Fix.** Only memory limits it now. Its fetch may take a quarter of `view_memory_mb`, and fails with that reason, where it
used to be retried as an overload. Loops over its rows report progress, because the watchdog would take them for a hang.

**Not built.** Scanning the set and ranking only its distinct texts, which would keep its rows out of memory.

**Cost.** Its partition serves no other device while it installs the rows.

**Test.** `collated_set_row_limit.py`.
