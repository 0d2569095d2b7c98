# A detail lacks the edited row of its list

**Found by** an independent test, by a model.

**How it shows.** A list kept a reassigned job for its edit. A derived query for that job, opened afterwards, was `current`, complete and empty.

**Cause.** A row that the parent only retained could stay in a derived query, but not enter one.

**Open.** A fix let such a row enter if its last confirmed entry or its writes pass the filter, in about 20 lines of `derived/decision.rs`. The script then held. A first attempt tested only
the shown values, and the deterministic simulation found rows that entered through another writer's change.

That fix was undone. The fleet's checker reported 20 ghosts in one of two runs of `boards.toml`, all of one edited card in two derived lists. By reading, that is the intended row: the
checker lets a row stay only in a result that has shown it. The simulation's checker had needed an exemption too, which a review found too loose. Both must first learn the parent's history, also while it is closed.

**Test.** `detail_lacks_edited_row_of_its_list.py`, which is expected to fail.
