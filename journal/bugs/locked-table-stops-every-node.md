# A locked table made every node refuse its devices

Found by the independent test of operations, by a model.

**How it showed.** During a migration of over 10 s, nodes failed `/ready` and closed all sessions. The limit on the age
of the revocations, itself a fix, caused this.

**Cause.** Two reads of the schema delayed the poll of the revocations, because `pg_get_expr` waits for a table's lock:
the check of definitions that 5416902 had deployed, and the search for readers of claims.

**Fix.** `muster deploy` records the result of that check, so nodes do not repeat it. Both reads have a lock timeout,
and a write whose claims cannot be checked waits with `55P03`.

**Cost.** A pending write with changed claims also waits for DDL on a table that only a trigger or a cascade can reach.

**Tests.** `locked_table_stops_upgraded_nodes.py`; `changed_claims_on_locked_table_stop_node.py`.
