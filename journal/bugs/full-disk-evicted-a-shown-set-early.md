# A full disk emptied a shown set while other space was unused

**Found by** the independent test of the clients, by a model, as a lead.

**Symptom.** While another program kept the disk full, a derived list became `error` with no rows. The device had deleted
88 kB of its set to store one changed title, with 2 MB of the reserve unused. Offline, 3 MB of writes deleted a shown set
beside a WAL of 4 MB.

**Cause.** Shown sets gave way before the lists' share of the reserve, and before the WALs.

**Fix.** They now follow both (`queries/disk_space.rs`). A list gets three attempts with the reserve, because a set's
retries can refill it in between.

**Wrong first version.** It released a part of the reserve again after emptying the WALs, which refills it. Reading showed
that a large write would then have looped for ever.

**Cost.** A list that needs an eviction takes one more attempt. When nothing else is left, a set still gives way to a write
or a list, since both cannot be stored.

**Tests.** `full_disk_evicts_shown_set_before_reserve.py`, `write_evicts_shown_set_before_log.py`.
