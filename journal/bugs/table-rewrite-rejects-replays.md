# A table rewrite after a restore rejects replays

Found by the independent test of the core, by a model.

**How it showed.** After a restore and `ALTER COLUMN ... TYPE bigint`, an uncontested replay of another column was `superseded`.

**Cause.** A row is dated by its `xmin`, which a rewrite replaces.

**Fix.** None was tried.

**Test.** `migration_after_restore_rejects_replay.py`, which is expected to fail.
