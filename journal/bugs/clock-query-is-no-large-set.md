# A query that reads `now()` does not become a large set

Found by the independent test of links, by a model. It is not fixed.

**How it shows.** A single-table query with `closed_at > now() - interval '90 days'` fails at `view_size_mb`.

**Cause.** It is compiled as a composed query with two parts: the table's rows with a subquery on `muster.clock`, and the
clock's row. A part is never a large set.

**What was examined.** The node could copy such a part into the set store, as it does for delegated expressions. The
device could not use it: it composes whole in-memory results, stores all parts at one position while sets arrive apart,
and applies pending writes only to sets of one table. Dropping the condition from the part would send rows that the SQL
excludes. Lifting the size limit would put the whole result in one frame and in the device's memory.

**What changed.** The error now names `now()` and the rewrite that works, a parameter for the time.

**Test.** `clock_query_not_a_set.py`, which is expected to fail.
