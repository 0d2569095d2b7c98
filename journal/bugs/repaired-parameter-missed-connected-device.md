# A deployment that repaired a query's parameters did not reach a connected device

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** A deployment with `--keep-old` made a query need a claim or an argument that a device without a bundled
catalog lacked. After the rollback, the query stayed failed until the device reconnected.

**Cause.** The device fails such a query itself, so the node saw no failure. It took only the return of a removed query for a rollback.

**Fix.** A deployment that gives a query the arguments of an earlier one counts as a rollback too. A session also gets
the newest catalog if its token has a query's claims there, and lacks them in its own catalog. That covers a corrected claim name.

**Regression.** The independent test of the server's fixes, by a model, found that a deployment which removes an argument again
failed the open query of an application that passes it. A session now keeps its catalog if one of its open queries would get other arguments.

**Open.** If that query is not open, the node cannot tell whether the application passes the argument. The device gets the catalog,
and an application that passes it can no longer open the query, as after its next connection. The fix stays, because
without it a rollback does not repair a query that a user is looking at.

**Cost.** One catalog per such device. A deployment checks the claims of each session that has an older catalog.

**Tests.** `query_stays_failed_after_parameter_is_repaired.py`, whose three cases each fail on 424d2eb, and
`removed_argument_fails_open_query.py`. `removed_argument_fails_closed_query.py` is expected to fail.
