# A detail lacked the edited row of its list

**Found by** an independent test, by a model.

**How it showed.** A list kept a reassigned job for its edit. A derived query for that job, opened afterwards, was `current`, complete and empty.

**Cause.** A row that the parent only retained could stay in a derived query, but not enter one.

**Fix.** Such a row enters if its last confirmed entry or its writes pass the filter (`derived/decision.rs`). A first attempt tested only
the shown values, and the deterministic simulation found rows that entered through another writer's change.

**The checkers.** The fix was once undone, because the fleet's checker reported 20 ghosts in `boards.toml`. That recurred in 2 of 9 runs. Each time, all 20 were one card that
had left the parent's membership with a pending edit, in two derived lists that opened afterwards: the intended row. The checker let a row stay only in a result that had shown it.

Both checkers find the parent's last position that had the row, and require a pending write to it at every later one. They then judge the row as if the derived query had been open
since. A row that only a write admits may also enter against a newer list, if the subscribed parent shows it and that list excludes it from the parent too.
The fleet's checker is stricter than the device if that parent is not subscribed, and for a relative write to a filter's column that another writer has changed too.

28 runs of `boards.toml` then had no violation, but none had such a row. With [more conflicts](boards-with-more-conflicts-has-violations.md), 3 of 4 runs had 20 such rows, and no report of a derived query.

**Tests.** `detail_lacks_edited_row_of_its_list.py`. `derived_query_takes_only_a_row_that_its_parent_has_retained_and_that_matched_it` and
`derived_query_takes_a_row_against_a_newer_list_only_from_its_parent` have real ghosts for the fleet's checker, and
`retained_row_that_enters_a_derived_query_through_another_writer_is_a_ghost` has the first attempt as a deliberate bug for the simulation's.
