# An insert between the trace and the run defeated an ordering guard

**Found by** reading, and then reproduced.

**How it showed.** A function compared the seen revision with `ORDER BY number DESC LIMIT 1`. After a rejection, the device's next edit was traced, found nothing newer, and passed.
The office then inserted a revision, which the run that commits matched, and the edit replaced the office's text.

**Cause.** The run is compared with its trace by counts of fetched rows, and by the versions of the traced rows. A scan that ends early fetches the new row in the place
of the traced one, so both are equal.

**Fix.** The trace keeps its snapshot. After the run, `phantoms.sql` looks at the neighbors of each traced row in each B-tree that the write has searched, and repeats
the trace if one is newer than that snapshot. It rejects nothing itself.

**Cost.** None for a write without a trace, or for tables that are only accessed by key. Otherwise two probes for each traced row and column of the index.

**Second fix.** An independent test, by a model, overwrote through a NULL in an earlier column of the index. Expressions and an order by distance were listed gaps. The neighbors are now
found for all three. A column whose type is a domain over an enum blocked the write with 42883, so an index that cannot be read makes each row of its table a neighbor.

**The first fix's own bugs,** from the same test:

| Bug | Cause | Fix |
|---|---|---|
| A function that copied 5,000 rows exceeded its 10 s for ever | Each traced row looked up its neighbors, past all rows of the write itself | One lookup per distinct prefix, and none if nothing has committed since the trace |
| 100 checks of a trigger that sums 3,000 rows took 4.5 s of CPU | A query per traced page | One per run of pages: 2.2 s, in one run each on a busy machine |
| A write waited while the tenant next to it in an index inserted 1,000 rows a second | Any new neighbor repeated the trace | A neighbor does not count if an older row has its key |

**Open.** An adjacent row that is updated hundreds of times a second still repeats the trace. A scan without an order that ends early can fetch a phantom in the place of a traced row.

**Tests.** `insert_after_trace_overwrite_cases.py`, `checked_copy_takes_quadratic_time.py` and `busy_neighbor_starves_checked_write.py`
