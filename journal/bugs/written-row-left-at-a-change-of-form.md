# A row that a pending write kept left when its query changed its form

**Found by** the work on application updates, by a model, by reading.

**Symptom.** An edited job that had been reassigned left its list before the verdict, when an update made the query
derived or composed, or the reverse.

**Cause.** Retained rows pass only between two versions of the same form.

**Fix.** While a write is undecided and the new version lacks a written row of the shown one, the switch waits, also
across a restart (`would_drop_written_row`).

**Rejected.** Converting the retained rows: a new parent or part need not have the row at all.

**Failed attempt.** Comparing only the numbers of pending rows delayed switches that lose nothing, because an earlier
version is behind the verdicts, and a composed row is pending through its totals.

**Cost.** Such a list is `stale`, with its earlier columns, until the verdicts arrive.

**Still open.** An independent test of this fix showed that a blocked write kept the list stale, with other reassigned
rows, without end (`waiting_write_keeps_ghosts_after_change_of_form.py`). The switch therefore does not wait for a
blocked write, and the row then leaves (`a_row_that_a_blocked_write_keeps_stays_while_the_form_changes`).

**Limit.** A composed query's keys are its own, so only the lengths are compared. A count, or a composed list that its
`LIMIT` fills again, still switches at once. `a_count_keeps_a_written_row_while_the_form_changes` and
`a_full_list_keeps_a_written_row_while_it_becomes_composed` are expected to fail.

**Test.** `a_row_that_a_pending_write_keeps_stays_until_its_verdict_while_the_form_changes`, for all 16 pairs of forms.
