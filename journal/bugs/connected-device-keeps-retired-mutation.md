# A connected device kept using a retired mutation

**Found by** the independent tests of the record and of the operator's tools, by a model.

**Symptom.** After `--retire-old` changed only a mutation, each new write of a device without a bundled catalog was rejected until it reconnected. After a rollback, a removed query stayed failed.

**Cause.** A session moved to the newest catalog only when it began, or when the node failed one of its queries.

**Fix.** It also moves when a definition of its catalog is retired or suspended, and then follows the later deployments. A session with a waiting write moves too, which has no test. Sending every deployment to every device would be simpler, but would change columns under running applications for no reason.

**Cost.** A deployment that retires a definition sends the catalog to each connected device that has no bundled one.

**Tests.** `connected_device_keeps_retired_mutation.py`, `query_stays_failed_after_catalog_rollback.py`
