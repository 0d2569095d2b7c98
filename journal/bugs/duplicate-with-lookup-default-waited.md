# A duplicate waited for ever because of an unrelated sequence

Found by the independent test of the fixes to verdicts, by a model. No release had it.

**How it showed.** With `UNIQUE (user_id, name)` and `user_id DEFAULT get_user_id()`, a second tag of one name blocked its
device's queue.

**Cause.** A unique violation waits if a column of the key draws from a sequence. The search for `nextval` followed the
default's function to the table that it reads, and found the default of that table's key.

**Fix.** The search follows only functions.

**Cost.** None.

**Tests.** `duplicate_with_lookup_default_waits.py`.
