# An undone value stays in a retained row

**Found by** an independent test, by a model.

**How it shows.** A task of a reassigned job stays for the job's pending edit. An undone edit of that task stayed on the screen, also after a restart, and an undone deletion left it missing.

**Cause.** A retained row is stored as it is shown, with the writes' values. The undo erased the write, and no other copy had the earlier values.

**Fix.** The retained rows of lists and derived queries also store, for each undecided write, what it has replaced (`display/revisions.rs`). A result that starts from stored rows first restores the states from before the writes that the log has as undone. That covers a query that is closed during the undo, and a crash after it. See [the decision](../undo-revisions.md).

**Cost.** One more stored row for each undecided write that changes a retained row.

**Test.** `undone_value_stays_in_retained_row.py`.
