# A move missed a parent that was replaced

An independent test, by a model, found it. A job got or lost the key by a `DELETE` and an `INSERT`, or by changing its partition. Its notes
stayed behind, or dangled on the target.

**Cause.** Only an `UPDATE` event of the parent itself counted as a change of its children's key.

**Fix.** The trigger also refuses a row whose referenced values pass to a row with another key, and the update of a parent whose own parent
is gone.

**Cost.** During the copy, a cascading update of another key's primary key fails if it reaches a table that has children.

**Tests.** `move_leaves_dangling_reference_after_key_change_variant.py`, `key_move_misses_update_across_partitions.py`,
`key_move_history_cases.py`.
