# A reopened list lost a written row that another had passed

**Found by** the fleet's checker, in [`boards.toml` with more conflicts](boards-with-more-conflicts-has-violations.md), as P3.

**How it showed.** A list with `LIMIT 5` showed a claimed card, and was closed. Other lists then got newer sort values of two pending rows. The reopened list lacked the card, but
had two rows that follow it. The card returned with the next checkpoint.

**Cause.** An open list keeps each shown row whose sort values may be outdated, wherever it sorts. The store had such a row's key only once it was beyond the limit.
The reopened list took its members for shown, and not that row.

**Fix.** The store has the keys of these rows too (`list_moved_up_keys`).

**Cost.** One stored key for each such row. The format is unchanged.

**Test.** `reopened_list_keeps_a_written_row_that_an_unproven_row_has_passed`. The fleet had it in 1 of 26 runs, and was not run again with the fix.

Of 8,000 further [histories](../../docs/contributing/overlay-histories.md), seeds 101752 and 107752 break the rule `Undo`, in the same way without the fix. [That rule was too strict](../undo-revisions.md#rows-of-large-sets).
