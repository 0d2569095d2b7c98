# A concurrent deployment skipped a decision

Found by reading. Of two deployments at once, the later removed the other's query, which was then served without `--keep-old` or `--retire-old`.

**Cause.** Each decided before it took the lock of schema changes.

**Fix.** The transaction that stores the catalog fails if another catalog was deployed since the decisions. A lock for the whole command would
outlast a paused process.

**Cost.** The later deployment must be repeated.

**Test.** `concurrent_deployment_skips_decision.py`.
