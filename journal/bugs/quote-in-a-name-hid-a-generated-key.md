# A quote in a function's name hid a generated key

Found by the independent test of the fix for non-ASCII names, by a model.

**How it showed.** After a restore, a pending edit changed the row that had got its key again.

**Cause.** The pattern for a quoted name ended at a doubled quote.

**Fix.** It now includes those.

**Cost.** None.

**Tests.** `quote_in_function_name_hides_generated_key.py`.
