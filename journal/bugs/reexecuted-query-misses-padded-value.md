# A `bpchar` comparison counted as an equality of bytes

**Found by** an independent test, by a model.

**How it showed.** A result stayed `current` and outdated.

**Cause.** The read set chose its keys by the column's type, and not by the operator.

**Fix.** An equality of `bpchar` is no key of the read set.

**Cost.** A change to any row that meets the other equalities runs the query again.

**Test.** `reexecuted_query_misses_padded_value.py`.
