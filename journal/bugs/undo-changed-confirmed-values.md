# An undo changed the confirmed values of a pending row

**Found by** the random histories: three of 120,000.

**How it showed.** With a checkpoint or an opening before the undo, a pending row had other confirmed values than on a device that never made the write.

**Cause.** The restored row had an age only for its root's values, so an old image replaced a partner's (seed 466614). A restored row also lacks the values that later checkpoints have brought (463554). The third (472499) has a newer value, and is not traced.

**Fix.** The first is fixed: the restored row has the age of each source. The other two are open, and no fix was tried.

**Test.** `undo_keeps_the_confirmed_value_of_a_partner`. `undo_keeps_a_value_that_a_later_checkpoint_has_brought` and `undo_gives_a_disputed_row_no_other_value` are expected to fail.
