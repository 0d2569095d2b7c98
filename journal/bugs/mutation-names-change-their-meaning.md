# A mutation's names change their meaning

**Found by** the independent tests of the operator's tools and of the database, each by a model. The wildcard and the
cached plan were found by reading.

**How it showed.** After `RENAME COLUMN`, a subquery's name resolved to the outer table, and one write deleted every
user's rows. After `ADD COLUMN`, a write was confirmed without its effect. A deployment with another `search_path` sent
old writes to another table, and with `"$user"` no write applied. A missing table rejected a write whose argument was its
name. A deployed `INSERT ... SELECT *` followed new column positions, and a plan kept a redefined function's result.

**Cause.** A mutation was only text, which PostgreSQL resolved again under the last deployment's path.

**Fix.** Each mutation stores its own path and its bindings (`bindings.sql`), and waits while they differ. The migration
binds the definitions that are already deployed, against the schema at that time. A session discards its plans when a
function that they may have inlined changes (`states.sql`).

**Options that were dropped.** Qualifying names in the compiler changes every definition's id and misses deployed
definitions, functions and operators. Comparing only the names in the catalogs makes harmless migrations block writes.
Running PostgreSQL's deparsed text fixes the casts, which a change of type must be free to replace.

**Cost.** Two more columns in `muster.mutations`. After DDL on one of its names, a session resolves a mutation again,
in a rolled-back `CREATE FUNCTION`. A write whose name is captured waits until the operator undoes the change.

**Tests.** `push_bindings.rs`, and the scripts `renamed_column_removes_guard_of_mutation`,
`added_column_changes_guard_of_mutation`, `redeployed_search_path`, `user_schema_search_path` and
`missing_table_named_by_argument`.
