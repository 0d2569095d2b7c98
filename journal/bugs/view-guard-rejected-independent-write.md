# A guard through a view or a WITH query rejected independent writes

**Found by** the independent tests of the fix in `indirect-guard-has-no-dependency.md`, by a model. It was a regression.

**How it showed.** One rejected insert into list 1 rejected a valid write whose guard read the total of list 2. After 128
rejections, every write whose guard read a view was rejected.

**Cause.** A trial changed a comparison wherever a written row could matter. Behind an aggregate no condition names that
row, so the trial changed it everywhere. The name of a `WITH` query counted as every table.

**Fix.** If that trial fails, a traced one follows (`read_tracing.sql`). It expands the views, and adds each rejected row
to its table, with the values that the device showed. Evaluating a written or unknown value raises an error, and so does a
rejected row that passes all conditions. An execution that ends has read none of them, so the proof holds for any SQL
and any plan. The planner only decides how often it succeeds. With 128 listed rejections, the server reads the others from
`muster.rejections`, up to 2,000.

**Options that were dropped.** Applying the rejected write and comparing the guard's results cannot store a row that
violates a constraint. It is also unsound: `max(revision)` is the same with and without the device's own revision 2, exactly
when the guard passes by accident. Tracing only the row as it is now misses one that another writer has moved out of the group.

**Wrong guesses.** The first version found no rejected row in a partition, and took that for a proof. An existing test
caught it, and a relation that cannot be traced now fails the trial.

**Open.** If the device never had the column that selects the group, nobody knows in which group the application saw the
row, and the write is rejected (`unknown_group_rejects_independent_write.py`). So it is if a view cannot be expanded:
a policy role would see other rows than the view's owner, and the nodes' role may lack a privilege. The independent test of the fix, by a
model, found no overwrite in 60 cases, and more such rejections. Those after an upsert by primary key and after an update of a
whole group are fixed. An upsert by another key, a move between groups, a view with `ONLY`, and one that groups a written table by
its primary key alone still reject.

**Cost.** Three more runs of a write whose first trial fails.

**Tests.** `view_guard_rejects_independent_write.py`, `traced_guard_rejects_independent_write.py`,
`many_rejections_reject_independent_writes.py`, and
`indirect_guard_dependency.py`, which no longer excuses six of its guards.
