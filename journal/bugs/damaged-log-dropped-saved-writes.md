# Damage to the write-ahead log dropped saved writes without a report

**Found by** the independent test of damaged stores, by a model.

**Symptom.** After a crash and one flipped bit in `STORE-wal`, 10 saved writes were gone, and the next one got the id 1
again.

**Cause.** Up to 1 MB of transactions were only in the WAL. SQLite's recovery cannot tell a damaged frame from the torn
end of a crash, and drops it with all later ones.

**Fix.** The device copies the WAL into the file and truncates it before it confirms a write, a discard, an
acknowledgement or a change of access. What stays in the WAL, such as verdicts, a node sends again. The automatic
checkpoint truncates too, because a recovery would put the intact prefix of a copied WAL over newer pages.

**Rejected.** A second file with the last write's id would only report the loss, without the arguments, and could not
say whether a lost write had been pushed. `wal_autocheckpoint = 1` would sync at every subscription.

**Cost.** Four fsyncs per write in place of one. The median `mutate` of 300 took 7.9, 4.5 and 10.1 ms, against 3.4, 2.2
and 1.8 ms before, in alternating runs of development builds on an overloaded machine.

**Limit.** A disk without room for the copy [left the write in the WAL](full-disk-left-a-write-in-the-log.md).

**Test.** `damaged_log_drops_saved_writes.py`.
