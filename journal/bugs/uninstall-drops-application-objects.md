# Uninstalling dropped the application's tables

**Found by** the independent test of the operator's tools, by a model.

**Symptom.** A role named `muster` creates its tables in Muster's schema, through `"$user"` in the default search path. `muster uninstall` dropped them, and any view over Muster's tables.

**Cause.** `DROP SCHEMA muster CASCADE`.

**Fix.** It first refuses, with their names, if the schema has an object that Muster's own SQL does not name, or if anything outside depends on it.

**Cost.** None.

**Tests.** `uninstall_drops_application_tables.py`
