# A move lost a child with a deferred foreign key

An independent test, by a model, found it. A note whose job was uncommitted at its insertion committed after the switch, and `purge` deleted
it.

**Cause.** The trigger found no parent, and took a row without a key for a row of another key.

**Fix.** Such a row takes the key's lock. Where the path has a deferrable foreign key, the trigger fires again at the commit.

**Cost.** A second trigger call per row of such tables. Another key's transaction with a missing parent delays the switch.

**Tests.** `key_move_loses_child_with_deferred_foreign_key.py`, `key_move_history_cases.py`.
