# A retained row ignored a write to its left join's condition

**Found by** the random histories, in a sweep of 40,000.

**How it showed.** A row stayed for a pending write. It kept its partner's value after a write that made the `ON` condition fail, or got it back at an undo.

**Cause.** Only a write to a link counted as changing the partner.

**Fix.** So does one to any column of a left join's condition (`iter_partner_columns`).

**Test.** `retained_row_loses_the_partner_whose_left_join_condition_a_write_fails`, and the two scripts `undo_keeps_the_left_join_of_*`.
