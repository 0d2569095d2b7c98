# An undo removed a written row beyond the limit

**Found by** the random histories, with `MUSTER_EXACT_UNDO=1`.

**How it showed.** A write made room in a `LIMIT` list, a checkpoint added a row, and the write was undone. Another edited row then left before its verdict.

**Cause.** A written row stays beyond the limit only if a checkpoint pushes it there. Here the undo did.

**Fix.** A window knows when each row entered it, and when its last checkpoint was. An undo treats the rows from before the write as pushed by a checkpoint, if one has
arrived since. That is kept in memory, so that a checkpoint stores nothing more.

**Open.** It does not cover a derived query, a closed one, or a crash during the undo. It fixed 1 of the 10 differences in 6,000 histories. The other 9 concern no `LIMIT`: see [the design](../undo-revisions.md).

**Test.** `undo_after_a_checkpoint_keeps_a_written_row_beyond_the_limit`.
