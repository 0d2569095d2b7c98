# A deployment that repaired a query's parameters did not reach a connected device

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** A deployment with `--keep-old` made a query need a claim or an argument that a device without a bundled
catalog lacked. After the rollback, the query stayed failed until the device reconnected.

**Cause.** The device fails such a query itself, so the node saw no failure. It took only the return of a removed query for a rollback.

**Fix.** A deployment that gives a query the arguments of an earlier one counts as a rollback too. A session also gets
the newest catalog if its token has a query's claims there, and lacks them in its own catalog. That covers a corrected claim name.

**Cost.** One catalog per such device. After a rollback of arguments, an application that already passes the withdrawn ones fails at once
instead of at its next connection. A deployment checks the claims of each session that has an older catalog.

**Test.** `query_stays_failed_after_parameter_is_repaired.py`. Each of its three cases fails on 424d2eb.
