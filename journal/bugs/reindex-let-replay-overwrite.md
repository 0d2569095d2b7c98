# `REINDEX CONCURRENTLY` after a dump let a replay overwrite a newer write

**Found by** the independent test of the operator's tools, by a model.

**Cause.** The end of the load was read from the primary key's present `xmin`.

**Fix.** The first mark after a load records it once per table, as the earliest of the primary key, the publication's
entry and the event trigger. So a rebuilt index before that mark does no harm either.

**Cost.** One row per table after a dump is loaded.

**Test.** `reindex_after_dump_restore_lets_replay_overwrite.py`, and
`upgrade_between_restore_and_replay.py` for the same mistake after `pg_upgrade`.
