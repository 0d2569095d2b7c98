# A write changed another customer's row through a computed key or a view

**Found by** the independent test of the core, by a model. A payment by `'INV-' || id` went to the invoice that had got the code after a restore.

**Cause.** A column counted as generated only if its own code read a sequence or a table. An argument that is compared with a view's
column counted as resolved, although no key was found for it.

**Fix.** A column that is computed from a generated one is in doubt whenever that one is. An argument without a table's column may stand for
any key that the write reaches. The same search keeps `muster restore` from advancing a sequence whose values `lpad` would truncate.

**Cost.** More catalog lookups per transaction of replays, which were not timed.

**Test.** `key_computed_from_sequence_names_another_row.py` and `key_compared_through_view_names_another_row.py`.
