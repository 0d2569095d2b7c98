# An open snapshot made each push slower

**Found by** a review of the restore fixes, by a model, as a lead.

**How it showed.** Under an open snapshot, four series of 5,000 calls of `muster.mark_push` in one session took 2.6, 3.6, 6.8 and 15.0 s. That is one run on a busy machine.

**Cause.** Each push updated its session's one row twice, and no version could be pruned.

**Fix.** A session takes a new row every 4 s. With only that, the series still grew from 2.8 to 7.4 s. With sequential scans of the
small table disabled too, they took 3.8, 3.2, 3.6 and 4.1 s.

**Cost.** Up to 15 rows per session, since marks expire after a minute.

**Test.** `session_does_not_mark_all_its_pushes_in_one_row`.
It fails if the period is constant.
