# A query's new parent inherited a row that failed its subquery or join

Found by the independent test of application updates, by a model, as a lead from reading.

**How it showed.** An update derived "jobs with parts" from "jobs without parts". A job with a pending edit then stayed
in both lists, as `current`, until its verdict.

**Cause.** The proof that the old condition implies the parent's compared only the numbers of residual conditions, and
matched two sources by their table. It ignored negation, the link's columns and the kind of join.

**Fix.** Two sources match if the same links lead to them. Each residual condition must follow from one of the old query:
an equal one, a narrower `EXISTS`, a wider `NOT EXISTS`, or a branch of an `OR`. The independent test of this fix, by a model,
found that a mirrored comparison, a join for an `EXISTS` and one left join less then dropped an edited row. The proof covers those now.

**Cost.** Under a parent whose condition follows in another way, a reassigned row with a blocked edit leaves before its
verdict. That is the open case of `written-row-left-at-a-change-of-form.md`.

**Tests.** `other_subquery_adds_ghost_to_parent.py`; `equivalent_parent_drops_edited_row.py`.
