# A dump from before the upgrade could not be declared

**Found by** the independent review of the fixes for restores, by a model. `muster restore` failed after `pg_restore
--clean`.

**Cause.** The load drops only the objects that the dump has, so the migrations found their own objects present.

**Fix.** Each migration first drops the objects that it introduces. Their rows are those of the lost history.

**Tried.** Dropping old push functions by name failed, because both signatures existed.

**Cost.** None expected: it only adds statements to a migration.

**Test.** `dump_from_before_upgrade_cannot_be_declared.py`.
