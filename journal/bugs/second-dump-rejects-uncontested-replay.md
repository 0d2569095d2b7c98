# A second dump makes an uncontested replay `superseded`

**Found by** reading, by a model, after seed 107 of `replay_histories.rs` had reported an uncontested deletion. That
seed has this form: the first restore loses write 4, and the next dump is taken one write after that restore.

**Cause.** A load gives every row a new xid, so each counts as being as old as the dump, which is later than the lost
write.

**No fix is possible.** Take two histories that are equal up to the first restore and its declaration. The nodes then stop.

1. The database is dumped.
2. The office changes row 1 and changes it back, and the database is dumped.

A dump has values and no versions, so the two dumps are equal. No node or device ran, so they are equal too, and Muster therefore decides
the replayed deletion of row 1 in the same way after both loads. But it should apply it in the first, and must reject it in the second,
where someone has written the row since the restore. A record of each row's hash at the declaration is equal in both as well. Only a
trigger on every table would differ, and Muster promises to add none. Of the two errors, the rejection is reported with its arguments.

**Cost.** None: nothing changed.

**Test.** `second_dump_rejects_uncontested_replay.py`, which is expected to fail.
