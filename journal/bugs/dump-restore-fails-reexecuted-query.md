# A restored dump failed a re-executed query

**Found by** an independent test, by a model.

**How it showed.** The query failed until the next deployment, although its view was unchanged.

**Cause.** The fingerprint hashed the printed text, which changes when PostgreSQL parses its own output.

**Fix.** A deployment reloads each view, policy and function into a temporary copy, and records the texts that result. The check treats them
as one.

**Cost.** A few statements for each object in `muster check`.

**Test.** `dump_restore_fails_reexecuted_query.py`.
