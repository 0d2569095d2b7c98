# A derived query omitted an insert whose key the server generates

**Found by** the independent test of clients, by a model.

**Cause.** The derived query took the row's key from its fields, where it is unknown. The parent's exhaustive membership has no such row, which disproved it.

**Fix.** It uses the placeholder key that the row carries. A membership with hashed keys disproves no row that its own result has admitted.

**Cost.** None was measured. **Test.** `derived_query_omits_generated_key_insert.py`.
