# The check for reissued keys rejected valid writes

**Found by** the independent review of the fixes for restores, by a model. After a restore, the second pending write to
a row was `superseded`, and so was a call whose quantity equalled a new key of any table.

**Cause.** Without a sequence's mark, only the row's version proved its age, and the first write replaced that version.
Every number that a function got counted as a key of every table.

**Fix.** The proof is recorded, as is a key that the device supplies. A key above its sequence was never issued. An
argument without a column rejects its write only if the row with that key, or one that references it, has another `ctid`
or `xmax` after the write. The check of a foreign key sets `xmax`.

**Tried.** I considered running the write with another number, to see whether it fails. That shows that the argument is
a key, but not of which table.

**Cost.** A function that only reads the row with a reissued key is caught only if the argument is named after the
table.

**Test.** `second_pending_write_is_superseded_after_restore.py` and `quantity_is_taken_for_key_of_unrelated_table.py`.
