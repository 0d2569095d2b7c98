# Waiting writes starve other devices

**Found by** the independent stress test, by a model. The second form was found by reading.

**How it showed.** While 30 backlogs waited for row locks, a slow write to another table was never applied, and half of
the waiting devices got no `blocked_write`. Younger pushes could also take the keys of a waiting push in turn for ever.

**Cause.** Retries were ordered by the time of their connection, so the oldest filled the few slow connections. A push
that waited for one key kept no claim to its others.

**Fix.** Retries are ordered by the time of the attempt, and a blocked device first retries only one write. After eight
waits for a key, a push reserves all of its keys.

**Cost.** A short push can wait for one transaction of a backlog that needs the same row.

**Tests.** The script `waiting_writes_starve_other_devices`, and two unit tests in `push/queue.rs`.
