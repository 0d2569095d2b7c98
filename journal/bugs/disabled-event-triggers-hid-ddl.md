# event_triggers = off hid DDL that was undone

Found by the independent test of the database, by a model.

**How it showed.** On PostgreSQL 18 with that setting, a row that was deleted from a briefly detached partition stayed
`current`.

**Cause.** The triggers counted as enabled, so a table's version left out the history of its catalog rows.

**Fix.** They count as disabled if the setting is off for the server, or for any database or role. One session's setting is
invisible, so the version always covers when each partition was attached, and when the table joined the publication.

A later test of such a session, by a model, left three more wrong rows: after the publication's options were changed and restored, after an ordinary
table was renamed and renamed back, and after two enum labels were swapped twice. The version now always covers the catalog rows of the
publication and of the labels. The decoder invalidates a table whose rows arrive under another name.

The tests of `muster verify` hid an update with such DDL. They now edit `pg_publication_rel` directly.

**Cost.** An `ALTER PUBLICATION muster SET` without effect makes nodes fetch every view again.

**Tests.** `event_triggers_setting_off.py`; `session_without_event_triggers.py`.
