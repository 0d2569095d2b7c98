# A re-executed query made every row unseen

An independent test of 0.4.0, by a model, found it.

**How it showed.** After one version conflict, a device that has shown a query of a view loses an insert that meets no changed row. The
insert reads its parent row, as docs/access.md requires. That row of `bins` was committed before the deployment and never changes, but the
rejection says that the device "had not seen" it. The view reads only `notices`, which nobody writes. docs/reexecuted-queries.md says that a
guard in the mutation's own statement is not affected by a re-executed query.

**Fix.** The basis was 0 once a re-executed result had been shown. It is the last checkpoint that named the result without a time of its
own, so that it lacked no commit.

**Cost.** That checkpoint is not stored. After a restart, the basis is 0 until the next one.

**Test.** `view_query_rejects_unrelated_insert.py`
