# Recording migrations that running nodes survive

## The problem

A node checks the schema's version at each reconnection of its stream. After the new deployment of a rolling upgrade, the next restart or
failover of PostgreSQL therefore stopped every old node (`released_node_stops_after_database_restart.py`). Releases 0.3.0 and 0.4.0 take the
number of rows in `muster.migrations` for the version, and cannot be changed.

## Options

| Option | Verdict |
|---|---|
| Refuse the deployment while an old node runs | Not built. It ends rolling upgrades. |
| A second table for later migrations | Not built. `pg_restore --clean` of an older dump keeps a table that the dump lacks, which would claim migrations that the restore has undone. |
| A column of the last row | Chosen. Such a restore replaces the table, column included. |

The highest `version` is what a node must know, and `extended_to` is the schema's version. A node accepts a later `extended_to`, and a command
that changes the schema does not. A migration that old nodes cannot survive adds a row.

## What it nearly broke

An old program that sees no later version runs its own deployment, and would install its push functions under new nodes. After an upgrade from
0.3.0, release 0.4.0 would even repeat migrations 13 to 21, which begins by dropping their tables. A trigger on `muster.catalogs` and
`muster.migrations` refuses a schema change that does not declare that it reads the column.

The first version kept 21 rows for every database, which still stopped the nodes of 0.3.0.
