# A move's trigger superseded another key's replay

An independent test, by a model, found it. Between a move and its purge, a confirmed write was rejected after a restore, because another writer had
changed the parent of its row.

**Cause.** The trigger reads each written row's parent, and the trace took that predicate lock for a read of the write.

**Fix.** The triggers do nothing in a trace, which is rolled back. The run that commits is compared with the trace by its counts of fetched rows,
so a further run with the triggers supplies those.

**Cost.** On a shard with such a trigger, a traced write runs once more.

**Tests.** `move_trigger_supersedes_replay_of_other_key.py`.
