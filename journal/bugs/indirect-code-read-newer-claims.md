# Code that no function's body names read newer claims

Found by the independent test of the core, by a model.

**How it showed.** With `depot int DEFAULT get_depot()` as a parameter, a part from depot 3 was charged to depot 4.

**Cause.** The search for a claim's readers followed only the words in the bodies of functions.

**Fix.** It also follows the defaults of parameters, operators, casts, aggregates, domains, the type of a populated record,
and the tables whose names dynamic SQL can build. A setting with a computed name counts as the claims.

**Regression.** The first version took every table that contained a literal, so one history trigger reached all history
tables, and valid writes were rejected. The independent test of this fix, by a model, found that, and that the search for
writing code did not know `TG_TABLE_NAME`. The whole name must now consist of literals and a table's name. With 4,000
literals that pattern timed out (`long_dynamic_function_blocks_pushes.py`), so it has only those that occur in some table's name.

**Open.** A name that comes from a row is in no code. Counting every computed name as every claim was dropped: the usual helper
`get_claim(name)` has one, and with an issuer that changes a claim in each token, every offline write behind an audit
trigger would be rejected. Reading every table's defaults for dynamic SQL would lock them all.

**Cost.** One more catalog query for each level of calls, when claims have changed. Not measured.

**Tests.** `indirect_code_reads_newer_claim.py`, `computed_table_name_hides_changed_claim.py` and
`history_trigger_rejects_unrelated_write.py`. `stored_name_hides_changed_claim.py` is expected to fail.
