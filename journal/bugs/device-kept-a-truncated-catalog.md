# A device kept a catalog that an old node had truncated

An independent test, by a model, found it. After a rolling upgrade, pending writes were missing from lists until the next deployment.

**Cause.** An old node sends a new catalog without the members that it does not know, under the same id.

**Fix.** A node adds its version to the catalog that it sends. A device reports the id only of a catalog from its own release or a later
one.

**Cost.** A device that is newer than its node gets the catalog at each connection. Every device gets it once after its SDK's update.

**Tests.** `upgraded_device_keeps_truncated_catalog.py`.
