# The event trigger ran SQL from a setting

**Found by** the independent test of the database, by a model.

**Symptom.** A login without privileges set `muster.repairs`, called a `SECURITY DEFINER` function that creates a temporary table, and so granted itself a table.

**Cause.** The first event trigger hands its repairs to the second in a setting. The second ran whatever text it found there.

**Fix.** The first trigger always overwrites the setting. The second does nothing unless the first is enabled, and builds each `ALTER TABLE` again from a
`regclass` and a quoted name. It cannot call a function for the list instead, because the statement's role may not use the `muster` schema. The schema's
other dynamic statements were read for the same mistake, and none takes text from a setting.

**Cost.** Two functions are replaced by a migration.

**Tests.** `repair_setting_runs_sql.py`
