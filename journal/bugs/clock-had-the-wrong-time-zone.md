# The clock had the wrong time zone

Found by the independent tests of the database and of operations, by a model.

**How it showed.** `current_date` kept the old zone after `ALTER DATABASE ... SET timezone`. A deployment from a session
with another zone emptied "today" for a second.

**Cause.** The clock was advanced in the zone of whichever session called the function.

**Fix.** The function reads the database's setting, and a node reconnects when that is reset. A deployment only starts a
clock that has never run.

**Cost.** One more catalog lookup per node and second. Not measured.

**Tests.** `changed_database_time_zone.py`; `deploy_sets_clock_in_own_time_zone.py`.
