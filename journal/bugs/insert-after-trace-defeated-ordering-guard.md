# An insert between the trace and the run defeated an ordering guard

**Found by** reading, and then reproduced.

**How it showed.** A function compared the seen revision with `ORDER BY number DESC LIMIT 1`. After a rejection, the device's next edit was traced, found nothing newer, and passed.
The office then inserted a revision, which the run that commits matched, and the edit replaced the office's text.

**Cause.** The run is compared with its trace by counts of fetched rows, and by the versions of the traced rows. A scan that ends early fetches the new row in the place
of the traced one, so both are equal.

**Fix.** The trace keeps its snapshot. After the run, `phantoms.sql` looks at the neighbors of each traced row in each B-tree that the write has searched, and repeats
the trace if one is newer than that snapshot. It rejects nothing itself.

**Cost.** None for a write without a trace, or for tables that are only accessed by key. Otherwise two probes for each traced row and column of the index.

**Open.** Columns from an index's first expression on, and other kinds of index, have no such test.

**Test.** `insert_after_trace_overwrite_cases.py`.
