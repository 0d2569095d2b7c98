# event_triggers = off hid DDL that was undone

Found by the independent test of the database, by a model.

**How it showed.** On PostgreSQL 18 with that setting, a row that was deleted from a briefly detached partition stayed
`current`.

**Cause.** The triggers counted as enabled, so a table's version left out the history of its catalog rows.

**Fix.** They count as disabled if the setting is off for the server, or for any database or role. One session's setting is
invisible, so the version always covers when each partition was attached, and when the table joined the publication.

The tests of `muster verify` hid an update in that way, and then raced with the poll. They now change the publication's
options, which a session that suppresses the triggers can still undo unnoticed.

**Tests.** `event_triggers_setting_off.py`; `session_without_event_triggers.py`.
