# A generic update trigger blocked an upsert

Found by the independent test of the core, by a model.

**How it showed.** An upsert waited for ever when its trigger violated a constraint on the column that `TG_ARGV` names.

**Cause.** A violation counted as the write's own only if the trigger's function named the column.

**Fix.** The trigger's arguments count too.

**Cost.** None expected: it runs only after a violation.

**Test.** `generic_trigger_blocks_upsert.py`.
