# A second dump makes an uncontested replay `superseded`

**Found by** reading, by a model, after seed 107 of `replay_histories.rs` had reported an uncontested deletion. I did
not trace that seed to this cause.

**Cause.** A load gives every row a new xid, so each counts as being as old as the dump, which is later than the lost
write.

**Fix.** None.

**Tried.** Nothing was built. The dump equals one in which another writer has assigned the row its present values after
the first restore, and there the replay must be rejected. Only a hash of every row, taken at the first restore, could
tell them apart.

**Test.** `second_dump_rejects_uncontested_replay.py`, which is expected to fail.
