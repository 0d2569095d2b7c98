# A crash between a rejection and its checkpoint dropped a shown row

**Found by** the independent test of the core, by a model.

**Cause.** Verdicts are committed before memberships. After the crash the list was behind the rejection, with no record that the row was on the screen.

**Fix.** A query that was open when the process ended has shown each member that its rejected writes had left in place. A member that it omits is stored.

My first version covered every query that had shown the write. A list that was closed during the rejection then showed the reassigned row, which the SDKs' shared
scenarios caught. It also brought back a row that the rejected write had moved beyond a `LIMIT` (overlay seed 35101243).

**Cost.** Only the next process knows which queries were open. If that one does not open the query, it counts as closed during the rejection.

**Tests.** `restart_drops_row_after_rejection.py`, and the script `rejected_move_returns_no_row_to_a_reopened_window`.
