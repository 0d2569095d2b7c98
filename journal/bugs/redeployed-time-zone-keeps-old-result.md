# A result kept the time zone of an earlier deployment

**Found by** an independent test, by a model.

**How it showed.** A result stayed `current` with the old day.

**Cause.** The settings are not in the plan's id, and nothing ran a view again when its statement was replaced.

**Fix.** A deployment that changes a statement invalidates that query's virtual table. A run waits until its node has loaded the last
deployment.

**Cost.** After a deployment, re-executed queries pause for up to a second.

**Test.** `redeployed_time_zone_keeps_old_result.py`.
