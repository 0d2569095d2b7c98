# A dump without statistics superseded uncontested edits

An independent test of 0.4.0, by a model, found it.

**How it showed.** After a dump is restored as docs/restores.md describes, replayed updates by primary key are `superseded` by edits of
other rows. Two users of one warehouse edit disjoint rows. A loaded dump has no statistics, so PostgreSQL plans `id = :id AND owner_id =
:auth_owner_id` with the index of `owner_id`. The replay then visits the rows that the other device has replayed. No documented step runs
ANALYZE.

**Fix.** If statements with a key account for all scans of a table, only the rows of those keys count as read.

**Cost.** None.

**Test.** `dump_restore_supersedes_edits_of_other_rows.py`
