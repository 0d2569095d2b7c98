# `muster grants` does not fit the definitions

**Found by** the independent tests of the database and of the operator's tools, each by a model.

**How it showed.** With default privileges that exclude `PUBLIC`, a node could not start. `INSERT ... SELECT` and `DELETE ... USING`
waited for a privilege on their source. After a retired catalog's table was dropped, the script failed for good.

**Cause.** The script had no `EXECUTE`, knew only the tables that a plan looks up by key, and read every catalog.

**Fix.** It grants `EXECUTE`, and each schema change extends that to new routines. It takes the tables from the mutations'
bindings, which include subqueries, and skips retired definitions and missing objects. A replay reads a partition through its root.

**Cost.** None.

**Tests.** The scripts `grants_without_execute`, `grants_omit_source_tables` and `grants_name_dropped_table`.
