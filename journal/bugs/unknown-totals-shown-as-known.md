# Unknown totals were shown as NULL and 0, and a total that lost a row was unmarked

**Found by** the independent test of recorded histories, by a model. The missing mark was found by reading.

**Symptom.** A job that a pending write reopened had `sum` NULL and `count` 0 as known values, although the device did not have its tasks. A total from which
a pending deletion took a row was not marked as pending.

**Cause.** The composition saw only the rows of its parts. Neither a row that a part lacks nor one that a write has removed is among them.

**Fix.** While another part awaits confirmation, a pending row's subqueries and the totals over its left join are predicted, or unknown in place of NULL. Each part also passes the members that
writes remove or replace. They go through the filters to their groups, mark those, and count for nothing else.

My first version kept the mark after the verdict, because a confirmed deletion changes no row of a part, so no update ran.

**Cost.** A pending row's totals are also marked if the other part awaits confirmation for an unrelated write. Every checkpoint now runs an update of each composed query. A removal inside a
`UNION` or a subquery in `FROM` marks no total outside it.

**Tests.** `unknown_total_shown_as_known.py` and `total_marks_lost_rows.py`.
