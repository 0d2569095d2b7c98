# A renamed column unrestricted a SQL function

**Found by** an independent test, by a model.

**How it showed.** After `RENAME COLUMN`, an unqualified name in a text body meant the outer table's column, and the device got all tenants'
rows.

**Cause.** The fingerprint had the body's text, and not what its names resolve to.

**Fix.** A deployment records every column, type, table, function and operator that a name of the body can refer to. A run fails if that set
differs.

**Cost.** A new object with a name that occurs in the body fails the query until the next deployment, even if it captures nothing.

**Test.** `renamed_column_unrestricts_sql_function.py`, and three cases of `reexecution_schema_cases.py`.
