# An undeclared restore keeps an outdated error

**Found by** an independent test, by a model.

**How it shows.** A device that waited to replay a write kept a query's error after its table was back.

**Cause.** Only advancing a query or holding it cleared its error, and a replay does neither.

**Fix.** A checkpoint during a replay makes the queries that it names `stale`, as a hold does.

**Cost.** None.

**Test.** `undeclared_restore_keeps_outdated_error.py`.
