# The migration check reset a sequence

An independent test, by a model, found it. The application's inserts then failed.

**Cause.** A rollback does not undo `setval`.

**Fix.** The check first gives each sequence new storage, which the rollback discards. That blocks `nextval`, so it happens only if the file
or a trigger can reach the name `setval`. PostgreSQL reports a call only after its effect, so this is decided by text: a name that is
assembled at run time is missed.

**Cost.** Such a check locks every sequence.

**Tests.** `migration_check_resets_sequence.py`, `migration_check_cases.py`.
