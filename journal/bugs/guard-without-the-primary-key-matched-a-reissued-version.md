# A guard without the primary key matched a reissued version

Found by the independent test of the operator's tools, by a model.

**How it showed.** After a restore, a pending edit silently overwrote another writer, if it was an upsert by a unique
column, had `version <= :seen` without the primary key, or called a function with the guard.

**Cause.** The check read only the rows that the arguments name.

**Fix.** It also covers the rows that the write [turns out to change](earlier-pending-write-hid-a-reissued-version.md). A
function counts as a guard if it uses the column other than to increment, insert or return it, and an argument has the old or the next number.

**Open.** A function or trigger that compares the version of a row which it does not change is not checked: PostgreSQL does
not say which rows it has read. Rejecting every call that names a table with a version would reject most valid ones.

**Cost.** Unless the statement's equalities or a unique key lead to the row, the search scans its table, up to 128 MB.
In one run on a busy machine, 100 such calls on 2,000,000 rows took 16 s instead of 2 s.

**Tests.** `guard_by_unique_column_matches_reissued_version.py`. `function_reads_reissued_version_of_parent.py` is expected to fail.
