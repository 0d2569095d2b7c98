# A lagging node downgraded a device's catalog

**Found by** the independent test of the record, by a model.

**Symptom.** A device that moved to a node which had not read the last deployment got the older catalog, and its new mutations were unknown for the whole connection.

**Cause.** The node answered any other catalog id with its own newest.

**Fix.** It replaces a catalog that it does not know only after a query has shown that it has the newest deployment. One query per poll serves all such sessions.

**Cost.** A device with an outdated adaptation of a catalog gets the new one up to 0.5 s later.

**Tests.** `lagging_node_downgrades_catalog.py`
