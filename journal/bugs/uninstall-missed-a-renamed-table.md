# `uninstall` kept a renamed table's replica identity

An independent test, by a model, found it. The table stayed at `FULL`.

**Cause.** The earlier identity was stored by name.

**Fix.** `muster.table_origins` has each table's first name by OID. A rename before the upgrade, or before a dump is loaded, is still
missed.

**Cost.** None.

**Tests.** `uninstall_keeps_identity_of_renamed_table.py`.
