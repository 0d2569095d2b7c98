# An earlier pending write hid a reissued version

Found by the independent review of the version check, by a model.

**How it showed.** After a restore, a pending edit silently overwrote another writer, if the device's previous write had
changed the row through a trigger or without its key.

**Cause.** Every row with the xid of an earlier pending write counted as known, whatever that write had found there.

**Fix.** As in a replay, the change counters show such rows. Their old versions are read in the snapshot from
before the write. A row that was in doubt gets a record that overrides its new xid.

**Tried.** My first version searched up to 1,000 rows, and doubted every row of a write that it could not account for. An
independent test, by a model, found a dozen valid writes that it rejected, such as an edit after a function that inserts a row
and updates it. One large call timed out for ever. It also ran such a write twice, to lock the rows first, which left gaps in sequences.

**Open.** The search now stops at 100 rows, and scans no table above 8 MB. Beyond that the xid counts, as it did before. It also
does for another writer's edit that commits while the write runs.

A later independent test, by a model, found three more cases. They are expected failures, and no fix was tried.

| Case | Cause | Test |
|---|---|---|
| A child's trigger hides the version of a parent in a table above 8 MB. | A row without a version is no target, so its foreign key is not followed. | `child_trigger_hides_reissued_version.py` |
| A valid edit is rejected after an update in a block with `EXCEPTION`, in such a table. | Inner xids are recorded only for inserts. | `restore_rejects_call_after_exception_block.py` |
| A valid edit is rejected after a deferred trigger. | The trigger runs outside the recorded subtransaction. | `restore_rejects_call_after_deferred_trigger.py` |

For a guard in a function, the last two are regressions: such a guard had not been checked at all.

**Cost.** In one run on a busy machine, 500 pending edits after a restore took 1.8 s instead of 1.4 s.

**Tests.** `earlier_pending_write_hides_reissued_version.py`, `trigger_versions_survive_restore.py` and
`uncontested_versions_survive_restore.py`. `large_pending_write_hides_reissued_version.py` is expected to fail.
