# A replay with a generated key changed another writer's row

**Found by** the independent test of the operator's tools, by a model. An amount went to another customer's invoice,
with no report.

**Cause.** A restore sets a sequence back. The replayed insert got another key, and the later writes kept the old one.

**Fix.** Nodes mark each sequence's value with the clock, and a write that is older than the restore is `superseded` if
an argument names a key above the backup's mark. So that uncontested writes still come back, the receipt has the
generated keys, and the replay restarts the sequence there for its own transaction.

**Tried.** `setval` is not transactional, and would give other writers duplicates. Rejecting an insert whose key is
taken would reject most inserts on a busy table. I expected the epoch in `Hello` to identify the writes that were
pending at the restore, but a test showed that it does not for a device that replays, so the time of its last lost write
is used there. For a random default, the replay runs a second form of the insert that supplies the first key. That
cannot reach into a function, so the writes to such a row are still reported. A policy's role may not read the key, so its
first run supplies a random UUID too, for one more catalog lookup (`policy_role_insert_gets_new_key_in_replay.py`).
Changing the column's default for the replay would lock the whole table.

**Cost.** Inserts with a generated key record their effect, and never run as a set. A replay blocks the sequence until
its commit. Nodes read up to 1,000 sequences twice a second. None of this was timed.

**Test.** `replay_with_generated_key_changes_another_row.py`, `replay_effects.rs` and `replay_histories.rs`. The open
case is `write_to_a_row_that_a_function_inserts_with_a_random_key_comes_back`.
