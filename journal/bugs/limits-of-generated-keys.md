# The limits of generated keys after a restore

**Found by** a model's review of the manual, whose list of limits had no tests. They are now in `replay_limits.rs`.

**Fixed.** A write to a replayed row was `superseded` if PostgreSQL had restarted or failed over between the insert and the
write. A replayed key was valid only for the epoch that first issued it, because the restored database cannot know whether
two lost epochs had a restore between them. A node knows: it keeps its last eight epochs without a restore, and records them
in `muster.earlier_epochs` when it finds one. Without such a node the write is still rejected and reported.

**Cost.** Up to 36 rows per restore.

The keys that Muster cannot recognize have [their own page](restore-issued-keys-twice.md).

**Open.** A write that took several values of a sequence while another writer did gets new keys, and the writes that name the old
ones are reported. A session has only its last value.
