# A call read the sequence of every tenant

**Found by** an independent test of the core, by a model. It was a regression.

**How it showed.** With 3,000 schemas that had a table of one name, 217 of 500 calls were pending after 30 s.

**Cause.** The recorded effect of a call covered each table with a name in the function's text, in any schema.

**Fix.** It covers the schemas that the code or a search path names. The first version missed a name such as `"tenant-a"`, which an independent
test found, by a model. Such schemas are now always covered.

**Limits.** Code with `EXECUTE`, or that may change the search path, still covers every schema.

**Cost.** None expected: the result is part of the cached state.

The first case, with 3,000 schemas, now settles in 2.9 s.

**Tests.** `call_locks_sequences_of_other_schemas.py` and `quoted_schema_hides_effect_of_call.py`.
