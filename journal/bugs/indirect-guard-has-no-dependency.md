# A guard through a view, an aggregate or a derived table had no dependency

Found by the independent test of writes, by a model, in three forms. Each of 21 related forms had it too.

**How it showed.** The edit after a rejected one overwrote another writer.

**Cause.** A dependency needed one condition that named both an argument and a written column. A view has another name
than its table, `count(*)` names no column, and `unnest(ARRAY[:seen]) AS u (x)` gives the argument another name. A trial
also looked for the rejected insert's own row under `max(number)`, and that row does not exist.

**Fix.**
- A derived table's column stands for the columns and arguments that it is computed from (`indirect_operands.rs`).
- An aggregate, a `LIMIT` and a scalar subquery without a unique key read every column that they name, and the pseudo-column
  `*`, which inserts and deletes write.
- A subquery whose names the outline cannot attribute compares each of its arguments with all values of its tables.
- A plan lists its views and partitions. For those, the device names the writers of all tables, and the server finds the
  column and the key behind the view in its rule.

**Option that was dropped.** Rejecting such a write after any rejection is simple. But a view is a common way to check
access, and one rejected edit would then have rejected every later one.

**A regression of the first fix,** found by its independent test, by a model: every column of a view with `UNION` or
`DISTINCT ON` counted as computed, so one rejected insert rejected all edits under a view of permissions. Each branch now
has its own origins, and the keys of `DISTINCT ON` keep theirs. If a view lacks a rejected insert's key, the inserted
values identify its row (`union_view_guard_rejects_independent_write.py`).

Those values missed the row that already had the key of a duplicate, which another independent test found
(`join_view_guard_misses_rejected_insert.py`). They now count only if no row has the key. For the other rejections of
independent writes, see [their own page](view-guard-rejected-independent-write.md).

A catalog of 5416902 lists no views. A device now takes each relation of such a plan for a view, unless the plan has its
table, so these backlogs have the cost below too.

**Limits.** The dependency is the device's, so it needs the new SDK. What a function reads by itself is still not seen, as
the manual says.

**Cost.** Where nothing identifies the rows, an independent write is rejected and reported. A backlog whose guard reads a
view is pushed in groups of about 64 writes, and after a rejection each of them has a trial. 500 such writes settled in
3.8 s, and in 10.6 s after one rejection. That is one run each, with a
test build on 32 cores at a load of about 150.

**Tests.** `indirect_guard_dependency.py`; `counted_rows_guard_dependency.py`; `view_guard_has_no_dependency.py`;
`released_catalog_lacks_view_dependency.py`.
