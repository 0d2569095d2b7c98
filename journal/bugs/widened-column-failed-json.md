# A wider integer failed a query that builds JSON

Found by the independent test of the operator's tools, by a model.

**How it showed.** After `ALTER ... TYPE bigint`, a query with `json_agg` of whole rows failed, and stayed so with a bundled catalog.

**Cause.** A wider argument can select another overload, so every delegated call was refused.

**Fix.** The built-in functions that take any type have one overload, and are adapted. The manual names the others.

**Cost.** Those views are fetched once more under a new id.

**Test.** `widened_column_fails_json_of_rows.py`.
