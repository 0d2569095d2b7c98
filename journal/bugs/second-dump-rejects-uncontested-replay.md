# A second dump makes an uncontested replay `superseded`

**Found by** reading, by a model, after seed 107 of `replay_histories.rs` had reported an uncontested deletion. That
seed has this form: the first restore loses write 4, and the next dump is taken one write after that restore.

**Cause.** A load gives every row a new xid, so each counts as being as old as the dump, which is later than the lost
write.

**Fix.** None.

**Tried.** Nothing was built. The dump equals one in which another writer has assigned the row its present values after
the first restore, and there the replay must be rejected. A hash of every row is equal in both too. Nodes could record the
updates as they [do deletions](replayed-upsert-recreated-deleted-row.md), but a dump can have an update and lack its record,
and the replay would then overwrite it silently. Only a trigger on every table would be exact.

**Cost.** None: nothing changed.

**Test.** `second_dump_rejects_uncontested_replay.py`, which is expected to fail.
