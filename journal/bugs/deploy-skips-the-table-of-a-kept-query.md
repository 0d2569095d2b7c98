# `muster deploy` skips the table of a kept query

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** A table that only an older catalog read was created again. Its query said "run muster deploy", which changed nothing.

**Cause.** A deployment published only its own catalog's tables.

**Fix.** It also publishes each table of a served query whose problem a deployment repairs.

**Cost.** One more read of `muster.table_states` per deployment.

**Test.** The script `deploy_skips_table_of_kept_query`.
