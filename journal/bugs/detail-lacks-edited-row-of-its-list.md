# A detail lacks the edited row of its list

**Found by** an independent test, by a model.

**How it shows.** A list kept a reassigned job for its edit. A derived query for that job, opened afterwards, was `current`, complete and empty.

**Cause.** A row that the parent only retained could stay in a derived query, but not enter one.

**Fix.** A derived query shows such a row if its last confirmed entry or its writes pass the filter, and awaits confirmation. A first attempt tested only the shown values. The deterministic simulation then found rows that entered through another writer's change.

**Cost.** None.

**Test.** `detail_lacks_edited_row_of_its_list.py`.
