# A pending timestamp shifted when its column gained a time zone

Found by an independent test, by a model. An element of an array stored 15:00 for 10:00 in a database in New York. The new test also showed that `:time::timestamp` went to local time and back, which changes an instant in the repeated hour of autumn.

## Cause

Only a parameter with a column of its own was parsed by the new type. PostgreSQL converted any other value in the session's zone.

## Fix

An element that is assigned as it is converts as UTC, and a parameter's cast to its own type is removed. For every other form, the binding counts the conversions between the two types in PostgreSQL's parse tree, and the write waits if a
migration has added one, unless the zone is UTC. Running the whole write in UTC was rejected, because it changes what its triggers store.

Tests: `pending_array_shifts_time_after_migration.py`, `retyped_timestamp_cases.py`.
