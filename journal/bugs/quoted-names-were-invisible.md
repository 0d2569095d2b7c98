# Quoted names were invisible in the text of functions

**Found by** the independent test of writes, by a model.

**How it showed.** A trigger's insert into `"AuditLog"` passed the proof of leading writes, and 273 of 320 rows lost the author that their
default reads from the claims. A replayed call deleted a row of such a table that it had first kept.

**Cause.** The pattern for a quoted name captured inside a lookahead, where PostgreSQL captures nothing.

**Fix.** Every text between two quotes counts as a name. Code with a non-ASCII name or a doubled quote is never proven.

**Cost.** None expected: a few more names are looked up.

**Tests.** `quoted_names_escape_the_proof_of_leading_writes.py` and `quoted_table_hides_effect_of_call.py`.
