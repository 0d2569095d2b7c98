# The receipts of a replay could exceed its frame

**Found by** the independent test of the fixes for reissued keys, by a model. The device could never push its lost
writes.

**Cause.** Neither the number of effects in a receipt nor the length of their keys had a bound.

**Fix.** A receipt has at most 100 effects, and an effect at most 4 KiB of keys. Nodes also read effects on a connection
of their own, so that a storm cannot delay the reading of revocations; that was a suspicion, and has no test.

**Cost.** One more database connection per node, and more receipts for a long backlog.

**Test.** `recorded_keys_exceed_frame_of_replay.py`, and
`parts_of_a_receipt_cover_its_sequences_with_a_bounded_number_of_effects`.
