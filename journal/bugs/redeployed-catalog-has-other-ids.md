# A redeployed catalog has other ids after a migration

An independent test, by a model, found it. After a restore, the operator ran the lost migrations and deployed the lost catalog's files. A confirmed
write then waited as `unknown_definition`.

**Cause.** A mutation's id covers its enum's labels and its columns' types, and no command deploys a catalog from its stored form.

**Open.** No fix was tried. It needs the lost catalog itself, from a node's disk or an export. Deploying the files before the later migrations gives the same ids.

**Tests.** `redeployed_catalog_after_migrations_blocks_replay.py`, as a known failure.
