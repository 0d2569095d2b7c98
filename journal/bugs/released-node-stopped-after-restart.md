# A released node stopped at PostgreSQL's next restart

An independent test, by a model, found it. After the new deployment, it stayed up and served nothing.

**Cause.** Each reconnection of the stream refused a later schema.

**Fix.** [Compatible migrations](../compatible-migrations.md) add no row to `muster.migrations`.

**Cost.** Every later migration must suit running nodes of 0.3.0 and 0.4.0.

**Tests.** `released_node_stops_after_database_restart.py`, `rolling_upgrade.rs`.
