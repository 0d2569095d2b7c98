# A rollback did not reach a device that had reconnected

Found by CI on a busy machine; traced, by a model.

**How it showed.** A query that a deployment had removed stayed failed after the rollback.

**Cause.** Only the session that saw the retirement followed later deployments, and the node itself closes that session.

**Fix.** A deployment that brings back a removed query goes to every connected device without a bundled catalog.

**Cost.** One catalog per such device and rollback.

**Tests.** The second device of `query_stays_failed_after_catalog_rollback.py`.
