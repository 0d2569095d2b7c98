# The upgrade adopted a column that was added to a subquery's table

Found by a model, as a limit of the fix in `upgrade-adopted-a-captured-name.md`.

**How it showed.** A subquery named an outer column without its table. A migration before the upgrade from 5416902 gave
the subquery's table a column of that name. The write was then confirmed without its effect.

**Cause.** The first binding came from the present schema, and the SQL shows no trace of the capture.

**Fix.** The database has one. For each unqualified column that hides another, the upgrade needs proof that it existed at
the deployment: a catalog with the mutation lists it, or its row in `pg_attribute` has an older `xmin` than the mutation's
function. Otherwise the mutation is suspended. The upgrade replaces that function, so it stores the outcome. The upgrade starts
with a deployment of the same SQL, so that does not resume it: `--keep-old=NAME` does, and binds the names again.

**Dropped.** Suspending every such name would stop the usual `IN (SELECT id FROM ...)`. The `xmin` of the catalog's row
is no proof, because a dump loads it after every column. The binder misses the subqueries that it leaves to the server.

**Open.** To exempt a change of owner, two tables were compared on PostgreSQL 15: one only got another owner, and the other was
also renamed back into place. Their rows in `pg_class`, `pg_type`, `pg_attribute`, `pg_constraint`, `pg_index`, `pg_depend` and
`pg_shdepend` were alike in being older or newer than the deployment, and each key's name matched its table. Any exemption would
therefore also run a mutation on a swapped table. `upgrade_suspends_mutation_after_owner_change.py` is expected to fail.

**Cost.** A change of a table's owner looks like a renaming, so it too can make the upgrade ask for `--keep-old=NAME`.
A right mutation needs `--keep-old=NAME` if no plan lists its column, and that was altered, dumped or passed
through `pg_upgrade` after the last deployment. A mutation that 5416902 deployed again after the migration keeps the meaning of that deployment.

**Tests.** `upgrade_binds_mutation_to_added_column.py`. The independent test of this fix, by a model, found that an older
table can be renamed into place (`upgrade_adopts_column_of_swapped_table.py`), so its row type must be older too.
