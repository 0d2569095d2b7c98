# `INSERT ... SELECT ... ON CONFLICT DO NOTHING` used a reissued key

**Found by** the independent test of the operator's tools, by a model. Replayed and pending writes reached another row, unreported.

**Cause.** That form keeps the arguments of its `SELECT` in a separate list, which the check of generated keys did not read.

**Fix.** The check reads the statement's complete list.

**Cost.** None expected: the list has the same form.

**Test.** `do_nothing_source_uses_reissued_key.py`.
