# A deployment changed one shard although another refused

An independent test, by a model, found it. The role did not own a table on the second shard.

**Cause.** Only the compilation preceded the changes.

**Fix.** With several shards, each first runs the deployment and rolls it back. It checks the tables' owners in place of publishing them.

**Cost.** Such a deployment runs its SQL twice. A shard can still fail between the two runs.

**Tests.** `deployment_changes_only_accepting_shard.py`.
