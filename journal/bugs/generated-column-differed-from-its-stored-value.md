# A generated column differed from its stored value

Found by the independent tests of SQL, of the database and of restores, by a model.

**How it showed.** A `timestamptz(0)` column kept its fraction and a `char(4)` lost its padding. After `CREATE OR
REPLACE FUNCTION`, a list had 12300 where the table has 12100. After a dump and restore, a query of an unchanged column
failed for good.

**Cause.** The stream does not carry generated columns, so a plan has the expression. Muster's types have no time
precision, PostgreSQL keeps stored values when a function changes, and `pg_get_expr` prints a restored expression
differently.

**Fix.** The plan delegates a cast to the declared type, as it now does for a domain with a time precision. A deployment
records a hash of the column's functions, and a fetch fails if it differs. The next deployment compares the stored
values with the expression. Two texts that differ are compared again as `EXPLAIN` prints them.

**Deployed plans.** One that lacks the cast fails until the next deployment.

**Cost.** Columns with such a type are delegated. A deployment reads the whole table once for each new or changed
function of a generated column.

**Tests.** `generated_column_precision.py`; `generated_column_redefined_function.py`;
`dump_restore_fails_generated_column_query.py`; `deployed_plans_after_upgrade.py`; `rewritten_queries_match.py`.
