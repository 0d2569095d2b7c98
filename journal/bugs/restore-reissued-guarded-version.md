# A pending edit overwrote the writer who got its version after a restore

**Found by** the independent tests of the core and of the operator's tools, by models. Nothing was reported.

**Cause.** A restore sets a row's version back, as it does a sequence. Only keys were checked.

**Fix.** A pending write may match a version only if the backup had it, a replay put it there, or an earlier pending write of its device
did so on top of such a version. Making the write depend on its device's `lost` writes, as one test suggested, would miss a version that
plain SQL had produced.

**Cost.** Each write that was pending at a restore takes a subtransaction and a row of `muster.backlog_transactions`. It is also rejected if
another writer has changed its row without changing the version, or if its row has since moved to another shard. This was not timed.

**Test.** `restore_reissues_guarded_version.py`, `edit_after_lost_write_overwrites_other_writer.py` and `pending_versions_survive_restore.py`.
