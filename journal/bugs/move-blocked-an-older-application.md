# A move blocked an older application

An independent test, by a model, found it. After a move to a new shard, its lists failed and its writes waited.

**Cause.** Only the newest catalog was required on the target.

**Fix.** The move is refused while the target lacks a served definition.

**Cost.** The operator deploys the older versions there, or retires them. Copying them would also need their suspensions and bindings.

**Tests.** `move_to_new_shard_blocks_older_application.py`.
