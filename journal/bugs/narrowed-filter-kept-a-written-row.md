# A row stayed in a narrowed list although its pending write took it out

**Found by** the independent test of the fixes for application updates, by a model.

**Symptom.** A job was closed offline, and an update then limited its list to assigned jobs. The closed job stayed until its verdict.

**Cause.** An inherited row counts as shown with all its writes, and a shown row leaves only through a later write. No write was tested against the new filter.

**Fix.** A row is not inherited if it provably fails a new conjunct, one of whose columns a pending write has assigned (`remove_excluded_rows`). A row that fails
only through another writer's change stays, as before.

**Rejected.** Counting every write as not yet shown: the shown values would get each increment twice. The same test for join partners was written and dropped, because the
unwritten children of a closed job already left.

**Cost.** One replay of each inherited row when a filter changes.

**Tests.** `narrowed_list_keeps_closed_row.py`, and `a_narrowed_filter_removes_only_the_rows_that_a_pending_write_makes_fail_it` for lists, sets and derived queries.
