# A node kept and parsed every catalog in full

Found by an independent test, by a model. Each deployment of a 2 MB catalog added 13 MB to a node's peak memory: 231 MB after 12.

## Cause

Every deployment made the node fetch and parse all catalogs twice, and equal plans of two catalogs were separate copies. Each change of the schema parsed them once more, on the task that reads the revocations.

## Fix

The node parses only a catalog whose content it does not have, equal plans share one allocation, and it reads no catalog for the definitions' states if a deployment has checked them all. The same deployments now add about 1 MB each, and end at 78 MB (one run each).

Tests: `many_deployments_fill_node_memory.py`.
