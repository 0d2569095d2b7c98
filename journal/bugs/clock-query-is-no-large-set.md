# A query that reads `now()` did not become a large set

Found by the independent test of links, by a model.

**How it showed.** A single-table query with `closed_at > now() - interval '90 days'` failed at `view_size_mb`.

**Cause.** It is compiled as a composed query with two parts: the table's rows with a subquery on `muster.clock`, and the
clock's row. A part was never a large set.

**Fix.** Such a query computes nothing from its first part, so a device shows that part's set as the result. It asks for a
set when the node refuses the list for its size. The node copies the set from its view, as it does for delegated
expressions. The part now has the query's order, so that pages are read in it.

**Wrong guess.** That a device applies pending writes only to sets of one table. The overlay needed one exception: the clock's row is
usually older than the set's confirmation, and must still admit a written row.

**Two bugs of the first version,** which the independent test of this fix found. The clock's part stayed staged, so the result was `loading`
until the next minute; the long timeouts of the first tests hid that. It now subscribes again with the set. And a later version of
the query that cannot read a set still asked for one.

**A regression of that correction,** which the next independent test of the clients found. The clock's part advanced at once, so an
earlier version that read both parts had them at two positions, and was `loading` during the download. The part now waits for
the set while such a version exists, and subscribes again when the set is confirmed.

**Rejected.** Letting the node convert the part at 10,000 rows. It does not know what a device computes from the part, and a device
of 5416902 would compose the first 100 rows.

**Cost.** The node fetches the rows twice for a device's first download, and holds them in memory, up to a quarter of `view_memory_mb`.
A plan of 5416902 with a descending order still fails until it is deployed again.

**Tests.** `clock_query_not_a_set.py`; `clock_list_becomes_set.py`; `clock_set_stays_loading.py`;
`query_after_clock_set_stays_loading.py`; `update_to_clock_set_empties_list.py`.

The second query of `query_after_clock_set_stays_loading.py` is the tester's own again. It exceeds `view_size_mb = 1` by the rows that the node holds,
so the restart raises that limit. The script fails if the device keeps asking for a set.
